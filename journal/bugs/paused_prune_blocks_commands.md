# A process that is paused while it deletes or migrates a store blocks commands
- Status: open
- Kind: crashes and hangs
- Known issue: Commands wait for a process that is paused in the last step of pruning, in which it deletes a thread or replaces the repository's blobs, or during the migration of a checkout of 0.1
- Advice: Resume or kill it
- Scripts: `paused_prune_blocks_commands`
- Finder: the model that fixed [the wider bug](paused_watcher_blocks_commands.md), by reading
- Symptom: Every command that opens that store waits without a message.
- Cause: These steps rename whole directories under a lock that nobody can revoke, because no fence would stop the rename of a holder that resumes.
- Fix: None yet. Each store would need a generation in its path, as the capture database has.
- Test: the scenario, an expected failure
