# A redaction skips an overlapping entry of a restored log
- Status: fixed
- Scripts: `redaction_skips_restored_overlapping_entry`
- Finder: a model that tested backups
- Symptom: After a restore and a redaction, all nodes and a new backup held the secret.
- Cause: The rewrite looked for enclosing entries only after small entries, which the restored host had joined again.
- Fix: It looks after every entry that it rewrites.
- Test: `crates/cdg-host/tests/protocol/joining.rs::redaction_reaches_a_restored_enclosing_entry_after_another_join`
