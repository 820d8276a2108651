# Pruning removed the prompt of a running turn
- Status: fixed
- Scripts: `pruning_unlinks_running_turn`
- Finder: a model that tested the operator's tools
- Symptom: After `cdg init` and `cdg sync --prune` during a turn, its later edits had no prompt.
- Cause: A prompt is copied from the earlier thread at its first use, and pruning did not check for running turns.
- Fix: Pruning keeps a thread in which a running turn or call began. Cost: the thread of a killed agent stays for up to 24 hours.
- Test: `crates/cdg/tests/worktree/syncing.rs::prune_keeps_the_thread_in_which_a_running_turn_began`
