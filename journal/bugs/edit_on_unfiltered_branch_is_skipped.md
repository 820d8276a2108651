# An edit right after a switch to a branch without a filter is skipped
- Status: open
- Kind: data loss
- Known issue: A file that is edited right after a switch to a git branch on which it has no filter, before a scan, is skipped with a warning
- Advice: Run `git add` or `cdg add`
- Scripts: `edit_on_unfiltered_branch_is_skipped`
- Finder: a model that checked the fixes of checkouts
- Symptom: A file that is edited right after a switch to a git branch on which it has no filter, before a scan, is skipped with a warning.
- Cause: Only a file that equals its entry in git's index is known to be there in clear text.
- Fix: One attempt was undone. Admitting a file that resembles its entry uploaded a partly encrypted one.
- Test: the scenario of the same name, an expected failure
