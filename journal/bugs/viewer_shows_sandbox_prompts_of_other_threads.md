# A delegated token reads the prompts and tool calls of other threads through a node's viewer
- Status: fixed
- Kind: security
- Scripts: `viewer_shows_sandbox_prompts_of_other_threads`
- Finder: a model that tested secrets and access
- Trigger: Alice's thread writes and commits a line. Bob's thread starts from that commit, and he delegates a read token for it. Its holder clicks that line in the viewer (`trace_range`).
- Symptom: `indexed_causes` has the name of Alice's thread, her whole prompt, and the `Edit` call with its input. Opening her thread with that token gives 401.
- Expected: Only the import, as `cdg blame` shows with that token.
- Cause: crates/cdg-server/src/viewer/live_replica.rs:26-41. `ClusterIndex` queries with the node's token and filters only by project. viewer/mod.rs:246 onward passes no identity to the shared worker. Read.
- Elsewhere: the same cause gives `audit_omits_prompt_shown_by_viewer`. `/api/search` and the commands refused that token, or returned nothing.
- Fix: Each query gives the worker its user's token, with which the worker queries the index. A token without a role in the project gets no index.
- Test: the scenario
