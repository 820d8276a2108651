# A checkout that is copied with a pending rename receives another checkout's git change
- Status: open
- Scripts: none
- Finder: the random workflow test
- Symptom: The copy stayed on the shared branch, and got a file that the owner's git had restored beside the same file under its new name. In 4 of 160 other random histories, a copy had a file under both names after the original had renamed and stashed it; those are not diagnosed.
- Cause: `find_version_without` gives the old path the head as its base, which has the git change. No fix has confirmed this.
- Fix: none yet. Untested: join only those deltas of the file that descend from none of `list_absent_git_changes`.
- Test: `random_workflows::seeds_of_open_bugs_still_fail`, seed 1201850
