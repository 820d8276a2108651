# A node whose `archive.toml` names another bucket moves threads there without an error
- Status: fixed
- Kind: data loss
- Scripts: `node_archives_into_wrong_bucket`
- Finder: a model that tested the operator's tools
- Trigger: One node's file differs from the start. Or, in `added_node`, plain use: move to another bucket by changing "the file on every node", and then run `add-node`.
- Symptom: It archives there, with `errors_total` and `missing_objects` at 0. About 10 of 48 new threads are unreadable with the right settings, and lost once the old bucket is deleted.
- Expected: The node refuses a bucket that is not the cluster's.
- Cause: A node accepted any bucket that listed the objects of its own shards, as an empty or an earlier one can.
- Fix: Before a commit, the other nodes must find the new object through their own settings. See [the last copy](../archive-verification.md).
- Test: the scenario `node_archives_into_wrong_bucket`
