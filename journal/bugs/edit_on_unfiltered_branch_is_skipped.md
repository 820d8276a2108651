# An edit right after a switch to a branch without a filter is skipped
- Status: fixed
- Scripts: `edit_on_unfiltered_branch_is_skipped`
- Finder: a model that checked the fixes of checkouts
- Symptom: A file that is edited right after a switch to a git branch on which it has no filter, before a scan, is skipped with a warning.
- Cause: Only a file that equals its entry in git's index is known to be there in clear text.
- Fix: Git's index also has a file in clear text if its blob is what the file contained when it was last recorded. If the other branch has different content, and the file is edited before a scan, it is listed until `git add` or `cdg add`.
- Test: the scenario of the same name
