# The backup of a `skip-worktree` file is uploaded
- Status: fixed
- Scripts: `backup_of_skip_worktree_file_uploaded`
- Finder: a model that tested the clients and checkouts
- Symptom: `sed -i.bak` on a file with a hidden local password uploaded the backup.
- Cause: New files were compared only with ignored and filtered siblings.
- Fix: They are compared with hidden siblings too.
- Test: the scenario `backup_of_skip_worktree_file_uploaded`
- Scenario: keep
