# A restore brings back a deleted line that git once hid
- Status: fixed
- Scripts: `restore_revives_deleted_hidden_edit`
- Finder: a model that checked fixes
- Symptom: `cdg restore` brings back a line that was added under `assume-unchanged` and deleted since.
- Cause: A regression of the fix for `restore_deletes_formerly_hidden_edit`. `restore_files` merges the revealed content without checking that the head still has it.
- Fix: A restore keeps only those formerly hidden lines that the file still has.
- Test: the scenario of the same name
