# Beside a watcher, a call that writes over 15 minutes after its opening hook loses its prompt, and a proven edit is held
- Status: open
- Kind: wrong answers
- Known issue: Beside a watcher, a call that writes over 15 minutes after its opening hook loses its prompt, and a proven edit is held
- Scripts: `call_after_suspend_loses_prompt`
- Finder: a model that tested blame
- Trigger: A permission dialog stays open, or the laptop sleeps, for over 15 minutes. The call is approved and succeeds. `cdg watch` scans before the closing hook. The script advances the clock with libfaketime.
- Symptom: Blame stays "Changed on disk", author `unknown`, after the call has completed. The `Edit` of a merged line is held. `shell`: the command's edit has no prompt either.
- Expected: Blame names the prompt, and the `Edit` is not held.
- Cause: crates/cdg-worktree/src/record/attribution.rs:36 makes the call `Doubtful`, so the watcher neither waits for its closing hook nor links to it. Read only.
- Elsewhere: a closing hook 6 s late also holds an `Edit` (record/mod.rs:95; seen once).
- Fix: None yet.
- Test: the scenario, an expected failure
