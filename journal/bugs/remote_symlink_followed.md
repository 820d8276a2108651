# cdg follows two symlinks from a teammate's thread out of the directory
- Status: open
- Scripts: `remote_symlink_followed`
- Finder: a model that tested redaction and access control
- Symptom: cdg follows a teammate's symlink at `.gitattributes` or `.claude` out of the directory.
- Cause: The read of `.gitattributes`, and `cdg hook install`, resolve symlinks. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/remote_symlink_followed.py`, an expected failure
