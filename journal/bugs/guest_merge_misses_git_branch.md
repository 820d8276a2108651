# A teammate's merge silently omitted a subagent's git branch
- Status: fixed
- Scripts: `guest_merge_misses_git_branch`
- Finder: a model that tested the clients
- Symptom: After a subagent ran `git checkout -b` and edited, `cdg merge NAME` in another repository updated no file and named no other branch.
- Cause: The branches of a fork were found only through the repository's own directories.
- Fix: They are also found by their names and their ancestry, and the merge names them. It does not merge them, because only the fork's repository knows on which one the subagent ended.
- Test: the scenario of the same name
