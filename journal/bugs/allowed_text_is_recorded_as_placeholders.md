# After `--allow`, new code and prompts with the text are still silently recorded as placeholders
- Status: fixed
- Kind: data loss
- Scripts: `allowed_text_is_recorded_as_placeholders`
- Finder: a model that tested secrets and access
- Trigger: Redact a committed function name by mistake, and run `--allow`. Restore its file from git. Write a call of the function there and in a new file, and name it in a prompt.
- Symptom: The disk has `print(compute_total(cart))`, but every other replica gets `print(*************(cart))`. The prompt is masked too. `cdg sync` exits 0, `cdg status` lists nothing, and `cdg add` changes nothing.
- Expected: The new line, the new file and the prompt are recorded as written.
- Cause: `--allow` removed only the cluster's fingerprints. Checkouts recover the text from git, and knew nothing of that.
- Fix: A repository keeps the hashes of the allowed texts, and masks none of them. `--allow` adds one, and a redaction removes it. `cdg sync` and the watcher replace the list by the cluster's removed fingerprints, in a repository that has erased any text. A message in the thread was rejected as the carrier, because a teammate's thread that imported the same file would never get it. A text under 8 bytes has no fingerprint, so it is allowed only in the repository that ran the command.
- Test: the scenario; in `teammate` another repository writes the text, and in `redacted_again` the masking resumes
