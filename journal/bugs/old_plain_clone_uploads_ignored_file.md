# A clone without git from an earlier release may upload a file that is now ignored
- Status: unconfirmed
- Kind: security
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: [An earlier fix](plain_clone_uploads_untracked_ignored_file.md) says that such a clone keeps its flags.
- Reproduction: It did not reproduce with release 0.4.0 on a clone that 0.3 made, either after the commit with the ignore rule, or before it and with a sync by 0.3 (three runs each). Clones of 0.1 and 0.2 were not tried.
- Fix: None yet.
- Test: none
