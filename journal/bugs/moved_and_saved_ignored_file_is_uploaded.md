# A file that is moved out of an ignored directory is uploaded if an editor saves it before the next scan
- Status: open
- Kind: security
- Known issue: A file that is moved out of an ignored directory is uploaded if an editor saves it before the next scan
- Scripts: `moved_and_saved_ignored_file_is_uploaded`
- Finder: a model that tested secrets and access
- Trigger: Plain use without a watcher. `private/` is ignored. Run `mv private/credentials.json .`, edit the file with `sed -i` or an editor that saves by a rename, and run `cdg sync`.
- Symptom: A new replica reads the whole file.
- Expected: The file is listed until `cdg add`, as it is after the same edit in place.
- Cause: crates/cdg-worktree/src/admission/mod.rs:85-89. The saved file has a new inode, so only `has_private_removal` could list it, and a removal inside an ignored directory evidently does not set that. Read only in part.
- Elsewhere: `copy_without_times_uploads_moved_file` is the known variant for a copied checkout.
- Fix: None yet.
- Test: the scenario, an expected failure
