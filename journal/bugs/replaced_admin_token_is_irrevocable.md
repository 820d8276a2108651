# A replaced administrator token stayed valid if its successor was no stored token
- Status: fixed
- Scripts: `replaced_admin_token_is_irrevocable`
- Finder: a model that tested the operator's tools
- Symptom: After a return to the original `admin_token_hash`, the replaced token kept `*=admin`, and `cdg token revoke` refused it.
- Cause: Only a node whose configured hash had a new record revoked the earlier ones.
- Fix: Any other starting node asks the running members, and revokes a configured token that none of them has. Cost: if the only nodes with that token are down, it stops working on the others. While a member runs 0.3, the token stays. [Generations](../admin-tokens.md) have since replaced this.
- Test: `crates/cdg/tests/cluster/credentials.rs::a_node_with_an_old_configuration_accepts_only_the_latest_administrator_token`
