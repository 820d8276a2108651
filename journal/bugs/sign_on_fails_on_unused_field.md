# A sign-on fails on the type of a field that cdg does not use
- Status: fixed
- Kind: other
- Scripts: `sign_on_fails_on_unused_field`
- Finder: a model that tested the cluster
- Trigger: The token response has `"expires_in": "3600"`. That breaks the standard, but users of Microsoft Entra's version 1 endpoint report it. Tested with a mock.
- Symptom: Each sign-on fails with "Failed to parse server response".
- Expected: A token. cdg already accepts booleans as strings.
- Cause: crates/cdg-server/src/sign_on/provider.rs:190 parses all standard fields with strict types (read).
- Elsewhere: `scope` as an array fails too, and so do unused standard claims of the ID token with another type.
- Fix: The unused fields of the token response are removed before it is parsed. The standard claims of the signed ID token still need their standard types.
- Test: the scenario
