# A soft reset and an edit moved a guest off its branch
- Status: fixed
- Scripts: `soft_reset_and_edit_detach_guest`
- Finder: a model that tested the clients
- Symptom: After `git reset --soft` and `sed -i`, the older commit's content was recorded as git's change.
- Cause: The reflog does not name the mode of a reset, so each counted as a checkout.
- Fix: A reset has checked out an edited file only if git's index has that write. Otherwise the edit's lines decide, as after `git restore`. An earlier version took a hard reset for a soft one after a commit had replaced the index entry; now only an index without a later write, or a running `--soft`, rules the checkout out (`hard_reset_and_commit_overwrite_owner_line`).
- Test: the scenario of the same name
