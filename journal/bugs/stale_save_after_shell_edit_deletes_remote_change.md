# After a shell call touches a file, a stale save deletes a remote change
- Status: fixed
- Scripts: `stale_save_after_shell_edit_deletes_remote_change`
- Finder: a model that tested clients and connectors
- Symptom: An agent's `echo >>` or `chmod` made the next stale save an ordinary edit.
- Cause: Every change without an informed call counted as the editor's save, and dropped the file's older versions.
- Fix: A change of mode, or one during a shell call, keeps them.
- Test: `stale_saves::a_stale_save_keeps_a_merged_change_after_other_changes_of_the_file`
