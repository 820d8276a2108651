# Sign-on fails with a provider that sends several audiences, or whose UserInfo refuses the access token
- Status: fixed
- Kind: other
- Scripts: `sign_on_refuses_valid_provider`
- Finder: a model that tested the operator's tools
- Trigger: Plain use with such a provider. `audience`: `aud` has the client and its project, and `azp` has the client, as with ZITADEL (github.com/zitadel/zitadel/issues/9200). `user_info`: only the group `*` has a role, the ID token has no groups, and UserInfo answers 401, as AD FS is reported to.
- Symptom: 403 "is not a trusted audience", or 503 "cannot read the user's claims". Shown with a mock provider. A fix that adds an option for trusted audiences must pass it in this scenario.
- Expected: A token. `cdg sign-on enable` has accepted the provider.
- Cause: crates/cdg-server/src/sign_on/provider.rs:199 uses the library's default, which trusts no other audience. :204 requires the groups although no role needs them. Read.
- Elsewhere: Scopes and nested claims were not tried.
- Fix: Further audiences are accepted if `azp` names the client. The groups are required only if a role depends on them.
- Test: the scenario
