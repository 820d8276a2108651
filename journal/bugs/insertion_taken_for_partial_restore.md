# Inserting a committed line made a guest leave its branch
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seed 6091
- Symptom: A file was renamed, and a new one took its path. A guest moved one line back to that path, and left the branch.
- Cause: Any save that was only closer to the commit counted as a possible `git restore -p`.
- Fix: Without a known command, a save that deletes no line and restores no whole hunk is an edit. A file that the commit lacks is compared with git's index, not with an empty file. An earlier version missed a hunk of the index; the rule now applies only to a file that has replaced the committed one (`partial_restore_undoes_owner_deletion`).
- Test: `random_workflows::reductions::a_line_that_moves_back_to_its_committed_path_is_no_partial_restore`
