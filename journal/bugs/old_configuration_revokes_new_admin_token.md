# A node with the old configuration revokes a new administrator token
- Status: fixed
- Scripts: `old_configuration_revokes_new_admin_token`
- Finder: a model that checked the fixes
- Symptom: In a cluster of five nodes, if the only node with a new administrator token fails, and one with the old token restarts or leaves a partition, the new token is refused.
- Cause: `is_configured_on_running_member` skips unreachable members, so `revoke_replaced_tokens` revokes the successor.
- Fix: Each token has a [generation](../admin-tokens.md), and the highest wins. No node revokes a token, or asks another about its configuration.
- Test: the scenario of the same name
- Review: a model that did not write it accepted the change of `partition`. The rotation must fail exactly when a member is cut off, and name it; every later check is unchanged.
