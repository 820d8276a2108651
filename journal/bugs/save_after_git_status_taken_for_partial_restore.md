# A save directly after `git status` counted as `git restore -p`
- Status: fixed
- Scripts: none
- Finder: a model that fixed checkouts
- Symptom: A script ran `git status; sed -i`, which deleted an uncommitted hunk, and later wrote the file in place. The guest left its branch.
- Cause: The file was created in the timer tick in which git released its index, and so seemed to be written by that command.
- Fix: A command that has listed the untracked files restores no hunk. Only the first listing after a scan has a time, so [an earlier command](save_between_git_commands_detaches_guest.md) leaves the old result. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_discarded_hunk_of_the_guest_is_held_like_its_deletion`
