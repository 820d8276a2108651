# `add-node` gave a new machine the replaced administrator token
- Status: fixed
- Scripts: `add_node_reuses_replaced_admin_token`
- Finder: a model that tested operations
- Symptom: The new node accepted the old token.
- Cause: `add-node` kept an existing node directory unchanged.
- Fix: It updates the token and the members in that directory, and refuses an `admin.token` that the cluster no longer accepts.
- Test: `crates/cdg/tests/cluster/revocation.rs::replaced_machine_gets_the_current_administrator_token`
