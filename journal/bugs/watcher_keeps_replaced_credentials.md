# The hooks' watcher keeps an expired token or an old authority
- Status: fixed
- Scripts: `watcher_keeps_replaced_credentials`
- Finder: a model that tested the operator's tools
- Symptom: After a user had replaced an expired `CDG_TOKEN`, or logged in with a new `CDG_CA_FILE`, no later conversation was uploaded without `cdg sync`.
- Cause: The watcher keeps the environment of its first hook, and is never idle while it cannot sync, so no hook started another. Of a new login, it compared only the servers and the token.
- Fix: It compares all settings, and the modification time of the authority's file. While it cannot sync, a hook with other settings replaces it, [if those work](stale_hook_replaces_working_watcher.md). Cost: each hook beside a watcher tries to read one more file.
- Test: the scenario `watcher_keeps_replaced_credentials`
