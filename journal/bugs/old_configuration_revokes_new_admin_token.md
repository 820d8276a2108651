# A node with the old configuration revokes a new administrator token
- Status: open
- Kind: other
- Known issue: In a cluster of five nodes, if the only node with a new administrator token fails, and one with the old token restarts or leaves a partition, the new token is refused
- Advice: Restart the nodes with the new configuration
- Scripts: `old_configuration_revokes_new_admin_token`
- Finder: a model that checked the fixes
- Symptom: In a cluster of five nodes, if the only node with a new administrator token fails, and one with the old token restarts or leaves a partition, the new token is refused.
- Cause: `is_configured_on_running_member` skips unreachable members, so `revoke_replaced_tokens` revokes the successor.
- Fix: Not applied. Listing the nodes that have started with a token in its record, and keeping the token while all of those are unreachable, made both forms of the scenario pass, but has had no independent check. Concurrent starts can overwrite each other's entries in that list.
- Test: the scenario of the same name, an expected failure
