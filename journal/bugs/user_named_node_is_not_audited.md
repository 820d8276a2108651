# A token for the user "node" downloads, views, searches and backs up without audit events
- Status: fixed
- Kind: security
- Scripts: `user_named_node_is_not_audited`
- Finder: a model that tested secrets and access
- Trigger: Plain use with an unusual name. `cdg token create --user node --role '*=admin'`, as for a backup job on a node. Then sync, search, open the viewer and run `cdg backup` with that token.
- Symptom: The token is issued, all four work, and the log has no event.
- Expected: The name is refused, or the log has `download`, `search`, `view` and `backup`.
- Cause: crates/cdg-wire/src/access.rs:117. `is_node` compares the user's name, which crates/cdg/src/cluster/token.rs:189 and `PutToken` do not reserve. crates/cdg-server/src/audit/reads.rs:67 then skips the event. Read; the control changes only the name.
- Elsewhere: every other `is_node` check admits that token, such as `PutAuditEvent` and `ExchangeAdminRecord` in admin/service.rs:95 and 161; not tested.
- Fix: A node's identity has a marker that only the node token grants. The name stays allowed, so stored tokens with it keep working, and are audited.
- Test: the scenario
