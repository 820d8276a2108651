# `cdg cluster rotate-admin-token` cannot replace a lost token
- Status: fixed
- Kind: other
- Scripts: `lost_admin_token_is_not_replaced`
- Finder: a model that tested the operator's tools
- Trigger: `admin.token` is lost (`no_file`), or the operator has no token for `CDG_TOKEN` (`no_variable`). The rest of the cluster directory is intact.
- Symptom: Status 1, with "failed to read cluster/admin.token", or "no token is configured: set CDG_TOKEN or run `cdg login`".
- Expected: A new token.
- Cause: crates/cdg/src/cluster/rotation.rs:53 reads the lost file for its generation, which the cluster also has. `create_node_config` in that file needs a token for its certificate pin, although `ca.pem` is in the directory. Confirmed by the messages.
- Elsewhere: none found.
- Fix: The command needs neither `admin.token` nor `CDG_TOKEN`: the cluster has the generation, and the directory has the certificate authority.
- Test: the scenario
