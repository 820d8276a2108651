# Sign-on gives a token to an address that only UserInfo marks as unverified
- Status: fixed
- Kind: security
- Scripts: `unverified_address_gets_token`
- Finder: a model that tested the operator's tools
- Trigger: Plain use with a provider whose ID token has `email` and `groups`, and which sends `email_verified` only from UserInfo. Okta is reported to omit that claim from its ID tokens (github.com/canonical/authd/issues/1440). The user's address is unverified.
- Symptom: Status 200, and a token under that address, which may be a colleague's. Shown with a mock provider.
- Expected: Status 403, and no token.
- Cause: crates/cdg-server/src/sign_on/provider.rs:204 skips UserInfo when the ID token has the user claim and the groups claim. Read; the control agrees.
- Elsewhere: The fix of `sign_on_accepts_unverified_address` covers only the sign-ons that request UserInfo.
- Fix: If users are named by `email`, every sign-on asks UserInfo. It fails if that request fails and the ID token has no `email_verified`. Cost: one request, and such a provider needs another `--user-claim`.
- Test: the scenario
