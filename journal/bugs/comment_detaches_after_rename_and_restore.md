# A comment lands in another file when a merge moves its edit to a restored file
- Status: fixed
- Kind: wrong answers
- Scripts: `comment_detaches_after_rename_and_restore`
- Finder: a model that tested merges
- Trigger: A rare combination of ordinary steps. The owner runs `mv app.py copy.py`, a scan and `git restore .`. A subagent's worktree edits a line of `app.py` and comments on it. The owner merges it. In `renamed_again`, the owner first renames `app.py` to `main.py`.
- Symptom: `line`: the comment is on the unedited line of `copy.py`, with no sign of that. `renamed_again`: it has length 0 in `copy.py`; `journal/bugs/merge_after_second_rename_and_restore.md` predicts this case.
- Expected: The comment is on the edited text, in the file that got the edit.
- Cause: A copy in another file counted only if all the commented text was deleted, and the restored file was sought only at a former path of the renamed one.
- Fix: A comment follows each merge that has moved a part of its text to another file, and that file may have been renamed.
- Test: the scenario
