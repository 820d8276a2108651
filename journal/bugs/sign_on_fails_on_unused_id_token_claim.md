# An unused claim of a nonstandard type in the ID token fails a sign-on
- Status: open
- Kind: other
- Summary: No user can sign on if the ID token has `updated_at` as a string of digits
- Known issue: Sign-on fails with status 503 if an unused claim of the ID token has a nonstandard type
- Advice: Remove that claim from the ID token at the provider
- Scripts: `sign_on_fails_on_unused_id_token_claim`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: The page says "cannot obtain the ID token", and names the claim. Only the mock provider was tried.
- Cause: 91917706 accepts such a claim only in UserInfo. The library parses all standard claims of the ID token.
- Fix: None yet. Verify the ID token without parsing its unused claims.
- Test: the scenario, an expected failure
