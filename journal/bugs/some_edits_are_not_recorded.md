# Some edits are not recorded
- Status: open
- Kind: data loss
- Known issue: Files over 64 MiB and submodules are listed, but not recorded. An edit that git discards before a scan, or that is committed and then replaced, is not in the thread
- Scripts: `some_edits_are_not_recorded`
- Finder: a model that read the project's documents and test records
- Symptom: Files over 64 MiB and submodules are not recorded, and an edit that git stashes or replaces before a scan reaches no other directory.
- Cause: The recorder omits such paths, and sees only what is on disk at a scan. No fix has confirmed this.
- Fix: Partial. An edit that git stashes before a scan is recorded on the branch `stash/ID`, unless `HEAD` moved first, the file was never recorded and is untracked, or the thread has a redaction. Git keeps those edits.
- Test: the scenario `some_edits_are_not_recorded`, an expected failure with `large` and `submodule`; `tests/worktree/git_stashes.rs`
