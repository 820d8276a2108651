# Sign-on accepts an address that UserInfo marks as unverified
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: A mock provider's ID token had `email_verified: true` and no address, and its UserInfo an unverified address. That address got a token.
- Cause: Each claim of the ID token replaced that of UserInfo.
- Fix: An address is unverified if either source says so.
- Test: `an_address_is_unverified_if_either_source_marks_it` in `cdg-server`
