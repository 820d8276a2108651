# `cdg revert` keeps a shell call's edit that follows a git command of its turn
- Status: fixed
- Kind: wrong answers
- Scripts: `revert_keeps_edit_after_git_command`
- Finder: a model that tested the fixes of revert, holds, removals and blame
- Symptom: `removal`: "Reverted 1 file", and new.py is still missing and is not mentioned. `edit`: the prompt's line stays, with the warning that it "only restores what git had just removed". `retry`: the revert reports a conflict with a later edit, which is the prompt's own, and changes nothing. Breaks V4 and V6.
- Cause: `remove_restorations` (revert/git_restorations.rs, 6556f46f) dropped every inferred edit that returns to the content before any write of git since the prompt. It did not require the same call, as for a `pre-commit` hook, nor that git removed uncommitted text, nor that this text is another prompt's. If git created the file, `edit.after` and `earlier` are both `None`, so no warning is added.
- Fix: A write counts as a restoration only if the file had an earlier edit that may have been uncommitted: git did not move `HEAD`, or no commit followed that edit. If git discarded only the message's own edits, the revert omits those and undoes their replacement. The warning always names the file. If git discards both own and other edits of one file, the restoration is still kept, with that warning.
- Test: the scenario
