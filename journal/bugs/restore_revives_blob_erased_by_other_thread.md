# After a restore, a replica does not repeat the erasure of a blob for another thread's redaction
- Status: fixed
- Scripts: `restore_revives_blob_erased_by_other_thread`
- Finder: a model that tested the operator's tools
- Symptom: New clones showed the secret again.
- Cause: On a new timeline the client sent only the blob redactions of its own deltas.
- Fix: It also sends those that its store has received from the project.
- Test: `crates/cdg/tests/cluster/backup.rs::replica_of_another_thread_erases_a_restored_blob_again`
