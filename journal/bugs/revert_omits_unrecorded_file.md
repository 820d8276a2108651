# `cdg revert` does not say that it cannot restore a file that its prompt overwrote
- Status: fixed
- Kind: wrong answers
- Scripts: `revert_omits_unrecorded_file`
- Finder: a model that tested checkouts
- Trigger: `notes.md` is untracked at `cdg init`. One prompt edits a tracked file, and overwrites `notes.md` with `Write`. Revert it. Plain use.
- Symptom: "Reverted 1 file", status 0, no warning. `notes.md` keeps the agent's text, which blame gives to `untracked`. The same silence follows `rm` or `mv` of such a file. An `Edit` of it is undone correctly.
- Expected: The earlier text, or a warning that this call is not undone.
- Cause: The revert read only the deltas that the prompt had caused.
- Fix: It also reads the prompt's calls, and warns of each ignored file that one has written, and of each file that one names and that the thread has admitted without an edit. The earlier text was private, so it cannot be restored. The `rm` or `mv` of an untracked file was expected to get no warning, by reading. Six such commands each get one, although it says that the file "is kept", and after `mv` names the new path.
- Test: the scenario, and `revert_omits_removed_untracked_file`
