# Retention and `cdg threads delete` never erase a thread's imported and binary files
- Status: open
- Kind: security
- Known issue: Retention and `cdg threads delete` never erase a thread's imported and binary files
- Advice: Erase such files with `cdg redact` before the thread expires
- Scripts: `expired_thread_keeps_its_files`
- Finder: a model that tested the operator's tools
- Trigger: A project's only thread imports a repository with a binary file, and expires.
- Symptom: `cdg usage --blobs` shows 0 threads and 3 blobs, and a new backup has the file's content. No command lists those blobs.
- Expected: Content that no remaining thread names is erased.
- Cause: crates/cdg-host/src/keys.rs:129 erases only the thread's keys, and blobs have no references or collection. Read.
- Elsewhere: Blobs are not archived either, so the nodes' disks keep growing.
- Fix: None yet.
- Test: the scenario, an expected failure
