# A redaction makes the node load each blob whole, so a node with a memory limit aborts at every start
- Status: open
- Kind: crashes and hangs
- Known issue: A redaction makes the node load each blob whole, so a node with a memory limit aborts at every start
- Scripts: `redaction_loads_whole_blob_on_node`
- Finder: a model that tested secrets and access
- Trigger: Plain use on a node with that limit. A thread has a binary file of 600 MiB, which the node stores and serves. Another thread redacts an unrelated ASCII text.
- Symptom: The node itself ends with SIGABRT. It resumes the sweep after a restart, and aborts again. Without a limit, a file of 1,000 MiB raised its peak RSS to 2.0 GiB.
- Expected: The sweep ends.
- Cause: crates/cdg-host/src/blobs/storage/mod.rs:239 ends a page only between blobs. crates/cdg-server/src/redaction/sweep.rs:82-90 calls it in the node's process, and `visit_decodings` adds a copy. Read.
- Elsewhere: redaction/blobs.rs:104 runs up to four such pages at once. Each new leader of the shard should abort too. Neither was tested.
- Fix: None yet.
- Test: the scenario, an expected failure
