# A stale save after two local edits deleted a remote change
- Status: fixed
- Scripts: `stale_save_after_two_local_edits_deletes_change`
- Finder: a model that checked the fixes
- Symptom: If a program such as `sed -i` edited a file after each of two changes by teammates, saving a buffer that predates both deleted the first change.
- Cause: `retain_edited_bases` replaced the bases that it had retained for the first change.
- Fix: It keeps them as `earlier_changes`. They are compared only with a save that is already known to be stale, so no ordinary save becomes stale.
- Test: the scenario of the same name, and `stale_saves::a_stale_save_keeps_a_merged_change_after_other_changes_of_the_file`
