# `cdg revert` keeps a shell call's edit that follows a git command of its turn
- Status: fixed
- Kind: wrong answers
- Scripts: `revert_keeps_edit_after_git_command`
- Finder: a model that tested the fixes of revert, holds, removals and blame
- Symptom: `removal`: "Reverted 1 file", and new.py is still missing and is not mentioned. `edit`: the prompt's line stays, with the warning that it "only restores what git had just removed". `retry`: the revert reports a conflict with a later edit, which is the prompt's own, and changes nothing.
- Cause: `remove_restorations` (revert/git_restorations.rs, 6556f46f) drops every inferred edit that returns to the content before any write of git since the prompt. It does not require the same call, as for a `pre-commit` hook, nor that git removed uncommitted text, nor that this text is another prompt's. If git created the file, `edit.after` and `earlier` are both `None`, so no warning is added.
- Fix: An edit is reverted only with a proof that git removed no work of others: the file equalled that of the previous `HEAD` in the repository, or git discarded only the message's own edits. Without the repository or that commit the edit stays, and the warning now also names a removed file. An earlier attempt inferred this from the thread's history, where git's writes look committed, and [erased restored work](revert_erases_restored_work.md). Requiring the same call was rejected: an agent may run `git checkout .` and `git apply` in two calls.
- Test: the scenario
