# The merge that `cdg status` advises undoes a correction of a squashed commit
- Status: fixed
- Scripts: none
- Finder: a model that tested the commands
- Symptom: A worktree was merged with `git merge --squash`, and its new file was corrected before any scan. `cdg merge` put the old text back, and moved the correction to `m.py~ID`.
- Cause: Only a scan could tell that git had brought the worktree's changes, and none had seen them. The parent recorded the corrected file as its own creation.
- Fix: A committed blob that an unmerged commit has is labelled as git's. That alone failed if the branch was deleted before the scan, or the squash was a three-way merge. So the merge also asks git: if one commit of `HEAD` has all changes of a recorded commit of the source, they are part of the base. A correction before the squash is committed leaves no such commit, equals typed text, and is a listed conflict.
- Test: `worktree/squash_merges`
