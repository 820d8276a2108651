# A sparse checkout without `.gitattributes` got ciphertext
- Status: fixed
- Scripts: `sparse_checkout_skips_smudge_filter`
- Finder: a model that tested git and operating system settings
- Symptom: A remote edit was written in its stored form, and the next edit was encrypted twice.
- Cause: Git reads an absent attributes file from the index, and smudging used an empty one.
- Fix: Every conversion gets the index entries of the attributes files that are not on disk.
- Test: `crates/cdg/tests/worktree/filters.rs::attributes_outside_a_sparse_checkout_select_the_smudge_filter`
