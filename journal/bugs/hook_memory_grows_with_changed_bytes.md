# A hook, and an import, hold all new files in memory at once
- Status: open
- Kind: crashes and hangs
- Known issue: A hook, and an import, hold all new files in memory at once
- Advice: Ignore directories of downloads and generated files
- Scripts: `hook_memory_grows_with_changed_bytes`
- Finder: a model that tested checkouts
- Trigger: A call downloads or generates many files under 64 MiB that no rule ignores. `import`: the repository has such files, and a thread starts, which `cdg enable` does in a prompt's hook.
- Symptom: The peak equals the total size. The closing hook takes 138 MiB for 100 MB of files, and 1,104 MiB for 1,000 MB; the next command takes as much. `cdg init` takes 321 and 1,182 MiB. A data set beyond the machine's memory was not tried.
- Expected: Memory bounded by a batch.
- Cause: crates/cdg-worktree/src/capture/scanning.rs:460 keeps the content of each 128 MiB batch in `state.changes`, and `read_changes` (capture/spool.rs) loads a whole entry. setup.rs:489 bounds an import's batches by 2,000 files, not by bytes, and runs them in parallel. Only read.
- Elsewhere: the watcher uses the same scan.
- Fix: None yet.
- Test: the scenario, an expected failure
