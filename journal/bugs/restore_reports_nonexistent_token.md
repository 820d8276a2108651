# A restore reports the revocation of a token that never existed
- Status: open
- Kind: wrong answers
- Summary: With sign-on, each `cdg token revoke --user` after a backup makes the restore name one nonexistent token
- Known issue: A restore can print "Token ID was revoked after the backup" for an ID that no token has
- Advice: Ignore such IDs
- Scripts: `restore_reports_nonexistent_token`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: Bob has one token, and the restore names two.
- Cause: 91917706 stores the marker of a user among the revoked hashes, and `print_later_erasures` prints each of those as a token.
- Fix: None yet. Print only the hashes whose records the backup has.
- Test: the scenario, an expected failure
