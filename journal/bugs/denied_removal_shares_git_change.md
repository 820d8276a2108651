# A denied `rm` call makes a guest's git command remove the owner's file
- Status: fixed
- Kind: data loss
- Scripts: `denied_removal_shares_git_change`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: The owner's legacy/old.py is removed, although only the guest's git command removed it. f474dcea passes; 0.4.0 fails.
- Cause: a9e5153a. `list_stated_removals` counts every call without a closing hook, also one that never ran, and a directory covers all files below it. That suppresses git's label.
- Fix: The change was undone, which reopens [a wrong answer](own_removal_is_credited_to_git.md).
- Test: the scenario
