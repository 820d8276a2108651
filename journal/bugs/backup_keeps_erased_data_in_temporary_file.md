# An interrupted backup left erased text in a temporary file
- Status: fixed
- Scripts: `backup_keeps_erased_data_in_temporary_file`
- Finder: a model that tested operations
- Symptom: `pages/XX/.tmpXXXXXX` held deleted text after every later run.
- Cause: Pruning deleted only files that are named by a digest.
- Fix: Pruning also deletes the temporary files of pages and manifests, under the directory lock.
- Test: `crates/cdg/tests/cluster/backup_faults.rs::files_of_interrupted_writes_are_deleted`
