# A full node never applies a deletion
- Status: fixed
- Scripts: `full_node_ignores_deletion`
- Finder: a model that tested the cluster
- Symptom: A node with `full disk` kept all deleted threads, stayed full, and reported no pending erasure.
- Cause: It refused every entry and chunk, although only those could free space.
- Fix: The leader journals the refused entries. The full replica reads the journal ahead of its transfer and applies only the erasures, under the consistency bound of any chunk. Cost: it catches up by a transfer, reads that journal twice, and serves no fetches meanwhile.
- Test: `crates/cdg-node/tests/node.rs::a_full_node_applies_erasures_and_resumes_once_they_have_freed_space`
