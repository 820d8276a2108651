# `cdg token revoke --user` leaves a sign-on valid whose address differs in letter case
- Status: fixed
- Kind: security
- Scripts: `revocation_misses_address_in_other_case`
- Finder: a model that tested the cluster
- Trigger: One account (one `sub`) signs on as `Dana.Reed@example.com`, and after a directory change as `dana.reed@example.com`. The administrator revokes the second. An uncommon combination; with only the capitalized spelling, the command fails clearly.
- Symptom: Status 0 and "Revoked:". The first token stays valid until it expires.
- Expected: Both tokens end, or a warning names the other spelling.
- Cause: crates/cdg-server/src/sign_on/settings.rs:99 keeps the provider's spelling, and crates/cdg/src/cluster/token.rs:134 compares bytes (read).
- Elsewhere: Check every comparison of user names.
- Fix: `cdg token revoke --user` and `cdg audit --user` match an email address in any letter case. For another name that differs only in case, the revocation prints a warning.
- Test: the scenario
