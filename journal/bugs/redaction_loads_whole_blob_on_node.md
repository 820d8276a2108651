# A redaction makes the node load each blob whole, so a node with a memory limit aborts at every start
- Status: open
- Kind: crashes and hangs
- Summary: A node with a data limit of 1 GiB sometimes exits at its start after it has received a file of 600 MiB
- Known issue: A node whose data segment is limited to 1 GiB can exit at its next start after it has received a file of 600 MiB
- Advice: Raise or remove the limit (`ulimit -d`)
- Scripts: `redaction_loads_whole_blob_on_node`
- Finder: a model that tested secrets and access
- Trigger: Plain use on a node with that limit. A thread has a binary file of 600 MiB, which the node stores and serves. Another thread redacts an unrelated ASCII text.
- Symptom: The node itself ends with SIGABRT. It resumes the sweep after a restart, and aborts again. Without a limit, a file of 1,000 MiB raised its peak RSS to 2.0 GiB.
- Expected: The sweep ends.
- Cause: crates/cdg-host/src/blobs/storage/mod.rs:239 ends a page only between blobs. crates/cdg-server/src/redaction/sweep.rs:82-90 calls it in the node's process, and `visit_decodings` adds a copy. Read.
- Fix: Partial, because the node [still exits at some restarts](node_exits_at_data_limit_with_large_blob.md), also without a redaction. The sweep and the search of unreferenced blobs read a blob in overlapping windows. The scan worker and the check of an upload with a match still hold a whole blob.
- Test: the scenario. An abort in the first sweep is an error, and an exit after the restart is an intermittent expected failure.
