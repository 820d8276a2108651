# A process that is paused while it deletes or migrates a store blocks commands
- Status: fixed
- Scripts: `paused_prune_blocks_commands`
- Finder: the model that fixed [the wider bug](paused_watcher_blocks_commands.md), by reading
- Symptom: Every command that opens that store waits without a message.
- Cause: These steps rename whole directories under a lock that nobody can revoke, because no fence would stop the rename of a holder that resumes.
- Fix: An open never waits. It takes a second lock, and removes the directory that the holder's one rename needs ([decision](../paused-processes.md#deleting-and-replacing-a-store)). The migration has a lease, and takes the locks of release 0.1 only as shared ones. On a disk too full for that directory, an open still waits for the deletion of a thread.
- Test: the scenario, which stops the real command after each of those locks and renames. It replaces one that held the lock with `flock`.
- Review: A model that wrote none of it accepted the new test, which stops the real command where the old one only held a lock that no command takes alone. It also wrote to the pruned store by `cdg rpc` at each stop before its rename, with the client closed and still open at the resumption. Every saved message was uploaded.
