# A sign-on that is in progress gets a valid token after `cdg sign-on disable` has returned
- Status: fixed
- Kind: security
- Scripts: `sign_on_issues_token_after_disable`
- Finder: a model that tested secrets and access
- Trigger: An ordinary race. The provider is slow to answer one code exchange, within the node's timeout of 10 s. Meanwhile the administrator runs `cdg sign-on disable`.
- Symptom: The node issues a token with the default lifetime of 24 hours, which downloads the thread.
- Expected: The sign-on fails, or its token is refused.
- Cause: crates/cdg-server/src/sign_on/routes.rs:99 reads the settings before the provider's calls. Line 222 stores the token, and `PutToken` does not check them again. Read.
- Elsewhere: `role_removed` shows the same after `cdg sign-on enable` has removed the group's role and `cdg token revoke --user` has returned.
- Fix: The node reads the settings again after it has stored the token, and reveals the token only if they are unchanged. The commands write the settings and then list the tokens, in the same shard, so one of the two sees the other. This needs no new request, unlike a conditional write. `cdg token revoke --user` alone still misses a sign-on whose code exchange is running.
- Test: the scenario
