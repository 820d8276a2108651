# Sign-on refuses a verified address if UserInfo spells the mark as `"True"`
- Status: fixed
- Kind: other
- Scripts: `sign_on_refuses_verified_address`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: The page says that the provider has not verified the address. The build f474dcea issues a token. Only the mock provider was tried.
- Cause: 91917706. `merge_claims` takes every value other than `true`, `"true"` and `null` for `false`.
- Fix: The string is compared in any letter case.
- Test: the scenario
