# Some edits are not recorded
- Status: open
- Kind: data loss
- Known issue: Files over 64 MiB and submodules are not recorded, and an edit that git stashes or replaces before a scan reaches no other directory
- Scripts: `some_edits_are_not_recorded`
- Finder: a model that read the project's documents and test records
- Symptom: Files over 64 MiB and submodules are not recorded, and an edit that git stashes or replaces before a scan reaches no other directory.
- Cause: The recorder omits such paths, and sees only what is on disk at a scan. No fix has confirmed this.
- Fix: none yet.
- Test: the scenario `some_edits_are_not_recorded`, an expected failure
