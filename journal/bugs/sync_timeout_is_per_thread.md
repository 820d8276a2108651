# `cdg sync --timeout` started again for every unsynced thread
- Status: fixed
- Scripts: `sync_timeout_is_per_thread`
- Finder: a model that tested slow and failing links
- Symptom: `--timeout 3` ended after 18 s with six threads.
- Cause: Each transfer got the whole timeout.
- Fix: All transfers of a command share one deadline, from the start of the first.
- Test: `crates/cdg/src/worktree/sync.rs::all_transfers_of_a_command_share_its_timeout`
- Scenario: keep
