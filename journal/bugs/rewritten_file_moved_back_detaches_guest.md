# A rewritten file that moved back counted as git's
- Status: fixed
- Scripts: none
- Finder: a model that checked repairs
- Symptom: A guest renamed a committed file, saved it by a rename with equal content, moved it back and ran `git status`. It left its branch.
- Cause: The save made the file newer than the last recorded change, so `list_renamed_paths` assumed that git had created it.
- Fix: A scan that reads a file now advances the known file time. Without such a scan, a file that [precedes git's first read of its attributes](sed_edit_before_tests_detaches_guest.md) is an edit; [an earlier read](save_between_git_commands_detaches_guest.md) leaves the old result. Counting such a file as renamed was undone: `cp -p FILE COPY; git restore FILE` then reached the owner.
- Test: `git_discards::a_save_before_the_first_git_command_is_an_edit`, and `a_move_of_a_file_that_was_rewritten_before_the_last_scan_is_an_edit`
