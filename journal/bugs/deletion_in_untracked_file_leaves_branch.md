# Deleting a line from an untracked file makes a guest leave its branch
- Status: open
- Scripts: none
- Finder: the random workflow test
- Symptom: A guest deleted a line from a file that a teammate had renamed. The deletion was recorded as git's, on a branch of the guest's own, although no git command had written a file.
- Cause: `add_discards` compares a file that the commit lacks with an empty one, so after any git command a deletion looks like `git restore -p`. No fix has confirmed this.
- Fix: none yet. Untested: without a known command, only a file of the commit or of the index can be partly restored.
- Test: `random_workflows::seeds_of_open_bugs_still_fail`, seed 1201736
