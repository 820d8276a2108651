# Deleting a line from an untracked file makes a guest leave its branch
- Status: fixed
- Scripts: none
- Finder: the random workflow test
- Symptom: A guest deleted a line from a file that a teammate had renamed. The deletion was recorded as git's, on a branch of the guest's own, although no git command had written a file.
- Cause: `add_discards` compares a file that the commit lacks with an empty one, so after any git command a deletion looked like `git restore -p`.
- Fix: Without a known command, only a file of git's index can be partly restored. An earlier version missed a file that was unstaged afterwards; the index of the last scan now counts too (`partial_restore_and_unstage_delete_owner_line`).
- Test: `git_discards::a_deletion_in_an_untracked_file_after_a_git_command_reaches_the_owner`; seed 1201736 of the random workflows passes
