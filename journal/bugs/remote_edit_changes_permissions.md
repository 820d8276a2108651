# A remote edit changes a file's group and execute bits
- Status: fixed
- Scripts: `remote_edit_changes_permissions`
- Finder: a model that tested environments
- Symptom: Mode 0744 became 0755, and a service's group was replaced.
- Cause: The new file got only derived mode bits.
- Fix: It gets the old bits, group and owner, as far as the user may set them.
- Test: `unrelated_files::a_remote_edit_keeps_the_execute_bits`
- Scenario: keep
