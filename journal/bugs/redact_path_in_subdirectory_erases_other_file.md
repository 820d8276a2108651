# In a subdirectory, `cdg redact --path FILE` irreversibly erases the root's file of that name, and keeps the secret
- Status: fixed
- Kind: data loss
- Scripts: `redact_path_in_subdirectory_erases_other_file`
- Finder: a model that tested secrets and access
- Trigger: The checkout has `config.py` and `service/config.py`. Run `cd service; cdg redact --path config.py`.
- Symptom: The root's `config.py` becomes `****************` on disk and in the thread. Uncommitted text is lost. A committed file is also overwritten on a teammate's disk in another thread (observed). The command prints `file "config.py"` and exits 0, and a new replica still gets the secret.
- Expected: `service/config.py` is erased.
- Cause: The argument was used as a path of the thread, unresolved.
- Fix: It is resolved like the paths of other commands, unless `--store` names the store. `./FILE` and absolute paths, which failed, work too.
- Test: the scenario
