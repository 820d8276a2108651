# A node with the old configuration revokes a new administrator token
- Status: fixed
- Scripts: `old_configuration_revokes_new_admin_token`
- Finder: a model that checked the fixes
- Symptom: In a cluster of five nodes, if the only node with a new administrator token fails, and one with the old token restarts or leaves a partition, the new token is refused.
- Cause: `is_configured_on_running_member` skips unreachable members, so `revoke_replaced_tokens` revokes the successor.
- Fix: An unreachable member counted as one without the token. Now a node revokes a token without a successor only when every member has answered, and asks again until then. After a deliberate return to the original token beside a dead member, `cdg token revoke` ends the other one. Generation numbers were not built: they would end the documented procedure, and are not needed for this.
- Test: the scenario of the same name, in both forms
