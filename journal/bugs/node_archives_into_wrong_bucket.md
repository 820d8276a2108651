# A node whose `archive.toml` names another bucket moves threads there without an error
- Status: open
- Kind: data loss
- Known issue: A node whose `archive.toml` names another bucket moves threads there without an error
- Scripts: `node_archives_into_wrong_bucket`
- Finder: a model that tested the operator's tools
- Trigger: One node's file differs from the start. Or, in `added_node`, plain use: move to another bucket by changing "the file on every node", and then run `add-node`.
- Symptom: It archives there, with `errors_total` and `missing_objects` at 0. About 10 of 48 new threads are unreadable with the right settings, and lost once the old bucket is deleted.
- Expected: The node refuses a bucket that is not the cluster's.
- Cause: crates/cdg-server/src/archive/passes.rs:232 accepts any bucket that lists the objects of its own shards, as an empty or an old one can. crates/cdg-server/src/provision.rs:434 copies the cluster directory's file, which docs/guides/object-storage.md:34 does not say to update. Read.
- Elsewhere: `cdg serve --cluster-dir` and a restore take that file too.
- Fix: None yet.
- Test: the scenario, an expected failure
