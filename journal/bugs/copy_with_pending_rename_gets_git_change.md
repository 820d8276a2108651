# A checkout that is copied with a pending rename receives another checkout's git change
- Status: fixed
- Scripts: none
- Finder: the random workflow test
- Symptom: The copy stayed on the shared branch, and got a file that the owner's git had restored beside the same file under its new name. In 4 of 160 other random histories, a copy had a file under both names after the original had renamed and stashed it; those are not diagnosed.
- Cause: `find_version_without` gave the old path the head as its base, which has the git change. A file that was moved and then restored by git also counted as git's, because the copy still had it at that path.
- Fix: The base of a removal has only those deltas of the file that descend from no absent git change. A file that git has restored is also compared with the copy's own base.
- Test: `duplicates::a_copy_with_a_pending_rename_or_removal_does_not_receive_the_owners_git_change`
