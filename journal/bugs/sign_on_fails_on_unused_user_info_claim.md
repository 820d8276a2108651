# The type of an unused UserInfo claim decides a sign-on
- Status: fixed
- Kind: security
- Scripts: `sign_on_fails_on_unused_user_info_claim`
- Finder: a model that tested the fixes of access, sign-on and partial redactions
- Symptom: refused: status 503, "cannot read the user's claims", although UserInfo answers and marks the address as verified. 0.4.0 signs on. `address` as a string, `phone_number` as a number and `locale` as an object do the same. unverified (also in 0.4.0): UserInfo marks the address as unverified, and the user gets a token.
- Cause: e765c944. `Provider` now asks UserInfo whenever the user claim is `email`, and parses all of it as `UserInfoClaims`. A parse error fails the sign-on, or is ignored with the whole answer if the ID token is complete. `remove_unused_token_fields` covers only the token response. An ID token with `address` as a string fails too, as in 0.4.0.
- Fix: The library verifies only `sub` of a response in JSON, and cdg reads the claims untyped. An `email_verified` other than `true`, `"true"` and `null` means unverified. The library still parses all claims of an ID token and of a signed UserInfo response.
- Test: the scenario, and `a_nonstandard_mark_in_user_info_is_unverified`
