# A rewritten file that moved back counted as git's
- Status: fixed
- Scripts: none
- Finder: a model that checked repairs
- Symptom: A guest renamed a committed file, saved it by a rename with equal content, moved it back and ran `git status`. It left its branch.
- Cause: The save made the file newer than the last recorded change, so `list_renamed_paths` assumed that git had created it.
- Fix: A scan that reads a file now advances the known file time. Without such a scan, a file that [precedes git's first read of its attributes](sed_edit_before_tests_detaches_guest.md) is an edit; [an earlier read](save_between_git_commands_detaches_guest.md) leaves the old result. Counting such a file as renamed was undone: `cp -p FILE COPY; git restore FILE` then reached the owner. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_discarded_hunk_of_the_owner_is_held_like_its_deletion`, and `a_move_is_not_labelled_although_its_path_and_blob_are_committed`
