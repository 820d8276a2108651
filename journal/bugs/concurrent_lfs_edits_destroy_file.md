# Concurrent writes of an LFS file replaced it with a garbled pointer
- Status: fixed
- Scripts: `concurrent_lfs_edits_destroy_file`
- Finder: a model that tested git and operating system settings
- Symptom: The file on disk was a text with both hashes.
- Cause: The pointer is UTF-8, so it was merged as text.
- Fix: Pointers of git-lfs and git-annex, and the armored output of OpenSSL, PGP, age and Ansible Vault, are recorded as blobs. They are recognized by their first bytes, and have no blame by line.
- Test: `crates/cdg/tests/worktree/filters.rs::concurrent_writes_of_an_lfs_file_keep_one_side`
