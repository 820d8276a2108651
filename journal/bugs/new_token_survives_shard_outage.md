# A token is refused if shard 0 fails right after its creation
- Status: fixed
- Finder: one failure of `other_shard_blocks_sync token` in a full run
- Symptom: With two of five nodes killed just after `cdg token create`, the token synced nothing until shard 0 returned, in 4 of 4 runs.
- Cause: Members polled the token shard every 500 ms, so the remaining three had no common version that included the token.
- Fix: The creation makes each reachable member read the shard. Its added time was not measured. A member that is unreachable then is still [outdated](outdated_node_refuses_user_tokens.md).
- Test: the scenario of the same name
