# `cdg token revoke --user` misses a sign-on in progress
- Status: fixed
- Kind: security
- Scripts: `revocation_misses_running_sign_on`
- Finder: a model that tested the fixes of access, sign-on and partial redactions
- Symptom: The token reads the project, and lasts 24 h. The window is the node's requests to the provider, up to 10 s each.
- Cause: `revoke_tokens` revokes the listed records. `finish_attempt` checks only that the settings are unchanged.
- Fix: Before it lists the tokens, the command revokes a marker: a hash of the user's name and the first unused index. A sign-on reads the revoked hashes before its code exchange and after storing its token, and fails if that marker has appeared. A time would need synchronized clocks and a new record, while restores already keep revoked hashes. The provider decides on a code that is exchanged after the command.
- Test: the scenario
