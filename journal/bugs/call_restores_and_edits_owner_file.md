# A call that restored hunks and edited the file deleted the owner's work
- Status: fixed
- Scripts: none
- Finder: a model that fixed checkouts
- Symptom: A guest's agent ran `git checkout -p FILE` and `sed -i` on that file in one call. The owner lost the hunk too.
- Cause: A file that a command other than git names never counted as discarded, unless it was stashed.
- Fix: It also counts if a git command of the call may restore that path. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_restore_of_staged_lines_leaves_the_owner_unchanged`
