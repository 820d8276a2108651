# An interrupted blob collection left a copy that `cdg redact` did not erase
- Status: fixed
- Scripts: `killed_collection_keeps_secret`
- Finder: a model that tested the clients
- Symptom: The secret stayed in `blobs.new`. An interrupted pruning left a whole store in the same way.
- Cause: Only a later collection removed the first copy, and nothing removed the second.
- Fix: Every open of a thread's store deletes both kinds, unless a collection is running.
- Test: `crates/cdg/tests/worktree/syncing.rs::a_redaction_deletes_the_copies_of_an_interrupted_prune_or_collection`
