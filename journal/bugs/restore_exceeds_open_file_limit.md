# A large restore failed with "Too many open files"
- Status: fixed
- Scripts: `restore_exceeds_open_file_limit`
- Finder: a model that tested operations
- Symptom: `cdg cluster restore` failed once a node had more segments than the soft limit, and refused to be repeated.
- Cause: Only `cdg serve` raised the limit, and a failed restore left its files.
- Fix: The restore raises the limit as a node does, and deletes what it has created when it fails.
- Test: `crates/cdg/tests/cluster/backup_faults.rs::restore_raises_the_soft_limit_on_open_files`, `failed_restore_can_be_repeated`
