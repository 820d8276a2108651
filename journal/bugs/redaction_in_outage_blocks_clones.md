# After a failed or interrupted `cdg redact --text`, threads that imported the text cannot be cloned from the healthy cluster
- Status: fixed
- Kind: crashes and hangs
- Scripts: `redaction_in_outage_blocks_clones`
- Finder: a model that tested the cluster
- Trigger: A user of another thread redacts a secret of an imported file. Either two of five nodes are down, or one of three hangs and the user interrupts. The nodes return.
- Symptom: 65 s after recovery it fails with "blob ... is being searched for a redacted text". In a load run, `cdg_pending_erasures` was still 1 after 200 s. Repeating the command ends it, but the failed one ends with "nothing matches".
- Expected: The clone succeeds, with or without the secret.
- Cause: crates/cdg-client/src/sync/requests.rs:202-213 writes the fingerprint to each shard separately, and no node completes that. The blob's shard has it and withholds the blob. The thread's shard lacks it, so no scan erases the blob, and crates/cdg-server/src/redaction/sweep.rs:87-93 waits forever.
- Elsewhere: `--allow` uses the same loop.
- Fix: A sweep that waits for a blob [completes the change of its fingerprint](../redaction-sweep.md#a-fingerprint-in-only-some-shards) in all shards, in the name of its user.
- Test: the scenario
