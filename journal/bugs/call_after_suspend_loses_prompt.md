# Beside a watcher, a call that writes over 15 minutes after its opening hook loses its prompt, and a proven edit is held
- Status: fixed
- Kind: wrong answers
- Scripts: `call_after_suspend_loses_prompt`
- Finder: a model that tested blame
- Trigger: A permission dialog stays open, or the laptop sleeps, for over 15 minutes. The call is approved and succeeds. `cdg watch` scans before the closing hook. The script advances the clock with libfaketime.
- Symptom: Blame stays "Changed on disk", author `unknown`, after the call has completed. The `Edit` of a merged line is held. `shell`: the command's edit has no prompt either.
- Expected: Blame names the prompt, and the `Edit` is not held.
- Cause: After 15 minutes, a call without a closing hook counted as that of a killed agent.
- Fix: It stays open until a hook or the transcript ends it, or it expires after 24 hours. A link to it still shows as unknown until it completes ([decision](../unfinished-changes.md)).
- Test: the scenario
