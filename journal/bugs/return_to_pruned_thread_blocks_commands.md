# Returning to a pruned thread stopped all recording
- Status: fixed
- Scripts: `return_to_pruned_thread_blocks_commands`
- Finder: a model that tested the operator's tools
- Symptom: After `cdg init` with the name of a thread that was pruned or never downloaded, every command failed with "message ID does not exist".
- Cause: An origin lost its thread name whenever that equaled the current one, although the new store lacked the origin's deltas. The write was refused, and stayed in the spool.
- Fix: Such an origin is dropped if the store lacks its deltas. Cost: that copy of the text has an unknown cause. Keeping the origin with its thread name failed, because blame then looks for its deltas in the store.
- Test: `repository::a_checkout_can_return_to_a_pruned_thread_with_its_uncommitted_text`
