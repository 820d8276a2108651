# A removal by a script, a wildcard or a person is credited to git if an unmerged branch removes that file
- Status: open
- Kind: wrong answers
- Summary: If an unmerged git branch removes a file, its removal by a script, a wildcard, a committed `git rm` or a person is credited to git. A revert keeps it, and the owner does not receive a guest's.
- Known issue: If an unmerged git branch removes a file, and a script, a wildcard or a person removes it beside a git command, `cdg revert` does not restore it, and a guest's removal does not reach the owner
- Advice: Restore the file with git. Remove it in the owner's checkout
- Scripts: `indirect_removal_is_credited_to_git`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: `cdg revert` exits 0, undoes the prompt's other edit, and leaves old.py absent. In `person`, the owner keeps the file after both have synced. journal/unfinished-changes.md names this gap. 0.4.0 passes all cases except `committed`; f474dcea fails too.
- Cause: 3325662d labels every absent file that a commit outside `HEAD` removes, once git has run. a9e5153a exempts only the literal operands of `rm` and `git rm`, and cd2d8fab only while uncommitted.
- Fix: None yet. Require evidence that git has applied that commit.
- Test: the scenario, an expected failure
