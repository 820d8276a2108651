# `cdg revert` keeps a shell call's edit that follows a git command of its turn
- Status: open
- Kind: wrong answers
- Summary: After `git merge`, `git pull` or `git checkout FILE` in a turn, an edit that returns to the earlier content is not reverted. A removed file stays removed, with exit status 0 and no warning.
- Known issue: If an agent merges or pulls, and then removes an added file or undoes a changed line by a shell command, `cdg revert` keeps that edit, and does not name the removed file
- Advice: Check `git status` after the revert, and restore the file with git
- Scripts: `revert_keeps_edit_after_git_command`
- Finder: a model that tested the fixes of revert, holds, removals and blame
- Symptom: `removal`: "Reverted 1 file", and new.py is still missing and is not mentioned. `edit`: the prompt's line stays, with the warning that it "only restores what git had just removed". `retry`: the revert reports a conflict with a later edit, which is the prompt's own, and changes nothing.
- Cause: `remove_restorations` (revert/git_restorations.rs, 6556f46f) drops every inferred edit that returns to the content before any write of git since the prompt. It does not require the same call, as for a `pre-commit` hook, nor that git removed uncommitted text, nor that this text is another prompt's. If git created the file, `edit.after` and `earlier` are both `None`, so no warning is added.
- Fix: None yet. Keep only what restores uncommitted text of another message that git removed without moving `HEAD`, in the same call. Name `edit.before` in the warning. One attempt required an earlier edit of the file that may be uncommitted. It was undone, because it [erased restored work](revert_erases_restored_work.md). A second one (a8ad40d4) reverted the edit if the file had equalled `HEAD`, or if git had discarded only the message's own edits. It was undone, because it [wrote a version that git had checked out only temporarily](revert_undoes_restoration_of_head.md).
- Test: the scenario, an expected failure
