# Overlapping syncs never finished if the store had a blob
- Status: fixed
- Scripts: `overlapping_syncs_starve`
- Finder: a model that tested the cluster
- Symptom: With more than one `sync` in each round trip, all of them reached their timeout.
- Cause: Each sync restarted the check of blob redactions, and every pending sync waited until no check was running.
- Fix: A sync waits only for the first check that starts after it.
- Test: `crates/cdg-host/tests/protocol/overlapping_syncs.rs::syncs_of_a_store_with_a_blob_finish_while_further_ones_start`
