# Uploaders cannot restore a lost entry together if each has the other's deltas
- Status: open
- Kind: other
- Known issue: The bucket loses an object that release 0.4 archived, and one of its entries has several uploaders. If they have downloaded each other's deltas, their syncs restore nothing, and the thread stays unreadable on the cluster
- Advice: Sync one of those replicas with the token of a project administrator
- Scripts: `uploaders_cannot_refill_shared_entry`
- Finder: a model that tested the fixes of deletions, `--allow` and damage marks
- Symptom: Both users have the whole entry, and their syncs fail with "object storage is unavailable". If each has only their own deltas, the same syncs restore it. docs/guides/object-storage.md says that the uploader of such deltas can restore them. Before e4ff24cb both cases fail.
- Cause: `Refill::write_entry` (crates/cdg-host/src/archive/refill.rs) computes `is_trusted` for a whole offer, so one delta of another uploader discards the user's own too. By reading, an entry that was redacted after archiving takes the same path.
- Fix: None yet. Trust each run of an offer separately.
- Test: the scenario, an expected failure
