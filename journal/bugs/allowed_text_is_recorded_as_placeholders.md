# After `--allow`, new code and prompts with the text are still silently recorded as placeholders
- Status: open
- Kind: data loss
- Known issue: After `--allow`, new code and prompts with the text are still silently recorded as placeholders
- Scripts: `allowed_text_is_recorded_as_placeholders`
- Finder: a model that tested secrets and access
- Trigger: Redact a committed function name by mistake, and run `--allow`. Restore its file from git. Write a call of the function there and in a new file, and name it in a prompt.
- Symptom: The disk has `print(compute_total(cart))`, but every other replica gets `print(*************(cart))`. The prompt is masked too. `cdg sync` exits 0, `cdg status` lists nothing, and `cdg add` changes nothing.
- Expected: The new line, the new file and the prompt are recorded as written.
- Cause: crates/cdg-api/src/redaction/mod.rs:48 removes only the cluster's fingerprints. crates/cdg-worktree/src/record/redactions/mod.rs:140 and quarantined_text.rs:120 recover the text from git, and know nothing of the removal. Read.
- Elsewhere: it lasts until the next thread imports a changed file (observed).
- Fix: None yet.
- Test: the scenario, an expected failure
