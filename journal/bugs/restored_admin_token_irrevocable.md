# A restore revived a replaced administrator token for good
- Status: fixed
- Scripts: `restored_admin_token_irrevocable`
- Finder: a model that tested operations
- Symptom: The token had `*=admin`, and `cdg token revoke` refused it.
- Cause: Its restored record was marked as configured, and the backup lacked the successor that revokes it.
- Fix: A restore omits the records of configured tokens other than the one that it configures. [Generations](../admin-tokens.md) have since replaced this.
- Test: `crates/cdg/tests/cluster/revocation.rs::restore_drops_an_administrator_token_that_was_replaced_after_the_backup`
