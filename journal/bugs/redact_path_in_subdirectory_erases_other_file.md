# In a subdirectory, `cdg redact --path FILE` irreversibly erases the root's file of that name, and keeps the secret
- Status: open
- Kind: data loss
- Known issue: In a subdirectory, `cdg redact --path FILE` irreversibly erases the root's file of that name, and keeps the secret
- Scripts: `redact_path_in_subdirectory_erases_other_file`
- Finder: a model that tested secrets and access
- Trigger: The checkout has `config.py` and `service/config.py`. Run `cd service; cdg redact --path config.py`.
- Symptom: The root's `config.py` becomes `****************` on disk and in the thread. Uncommitted text is lost. A committed file is also overwritten on a teammate's disk in another thread (observed). The command prints `file "config.py"` and exits 0, and a new replica still gets the secret.
- Expected: `service/config.py` is erased.
- Cause: crates/cdg/src/replica/redact.rs:89 passes the argument to `FileRange::new` unresolved, and crates/cdg-api/src/redaction/file_range.rs uses it as a path of the thread. Read; the control confirms the dependency on the current directory.
- Elsewhere: in the root, `--path ./service/config.py` and an absolute path fail with "does not exist at this version" (observed).
- Fix: None yet.
- Test: the scenario, an expected failure
