# Deleting a line from an untracked file makes a guest leave its branch
- Status: fixed
- Scripts: none
- Finder: the random workflow test
- Symptom: A guest deleted a line from a file that a teammate had renamed. The deletion was recorded as git's, on a branch of the guest's own, although no git command had written a file.
- Cause: `add_discards` compares a file that the commit lacks with an empty one, so after any git command a deletion looked like `git restore -p`.
- Fix: Without a known command, only a file of git's index can be partly restored. An earlier version missed a file that was unstaged afterwards; the index of the last scan now counts too (`partial_restore_and_unstage_delete_owner_line`). [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_deletion_beside_a_git_command_that_does_not_write_its_file_is_not_labelled`; seed 1201736 of the random workflows passes
