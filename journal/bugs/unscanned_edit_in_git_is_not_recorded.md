# An unscanned edit that git still has is not recorded
- Status: fixed
- Scripts: `unscanned_edit_in_git_is_not_recorded`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: After `echo marker >> app.py; git add app.py; sed -i /marker/d app.py`, no branch has the line. After a redaction in `config`, a plain `git stash` of an edit of `app.py` is not recorded, because the erasure is itself a change of `config`.
- Cause: A scan reads only the trees of new commits and of listed stashes. It skips the whole stash or commit if any of its paths has a redaction.
- Fix: The invariant is that a scan reads every tree that git has saved from the disk since the previous one: the index and a stash's index go to `index/ID`, and a dropped stash is found among the new loose or cruft objects. A redaction omits only the files that a scan would have quarantined ([decision](../discards.md#what-git-has-saved)).
- Test: the scenario, and `tests/worktree/saved_commits.rs`
