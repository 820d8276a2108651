# A complete rotation left a removed machine with full access
- Status: fixed
- Scripts: `rotation_keeps_secret_of_removed_node`
- Finder: a model that tested operations
- Symptom: A removed node still read the token shard after all four steps of a rotation.
- Cause: Step 1 silently reused the secret of an unfinished rotation, which that node had.
- Fix: Step 1 refuses to be repeated once the members have changed, or its server accepts that secret.
- Test: `crates/cdg/tests/cluster/credentials.rs::unfinished_rotation_is_not_taken_for_a_new_one`
