# A redaction makes the node load each blob whole, so a node with a memory limit aborts at every start
- Status: fixed
- Kind: crashes and hangs
- Scripts: `redaction_loads_whole_blob_on_node`
- Finder: a model that tested secrets and access
- Trigger: Plain use on a node with that limit. A thread has a binary file of 600 MiB, which the node stores and serves. Another thread redacts an unrelated ASCII text.
- Symptom: The node itself ends with SIGABRT. It resumes the sweep after a restart, and aborts again. Without a limit, a file of 1,000 MiB raised its peak RSS to 2.0 GiB.
- Expected: The sweep ends.
- Cause: crates/cdg-host/src/blobs/storage/mod.rs:239 ends a page only between blobs. crates/cdg-server/src/redaction/sweep.rs:82-90 calls it in the node's process, and `visit_decodings` adds a copy. Read.
- Fix: The sweep and the search of unreferenced blobs read a blob in overlapping windows. The scan worker and the check of an upload with a match still hold a whole blob, so under this limit the worker fails and the sweep [stays pending](large_file_blocks_thread_after_redaction.md).
- Test: the scenario. Its exits at some restarts were [a race in the script](node_exits_at_data_limit_with_large_blob.md).
