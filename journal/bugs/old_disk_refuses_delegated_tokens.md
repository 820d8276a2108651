# One node with a replaced cluster secret fails sandboxes' syncs as `unauthorized`, beside two healthy nodes
- Status: fixed
- Kind: other
- Scripts: `old_disk_refuses_delegated_tokens`
- Finder: a model that tested the operator's tools
- Trigger: An ordinary fault after a rotation of the cluster secret. One node starts on a snapshot of its directory from before the rotation. `CDG_SERVER` lists all three nodes.
- Symptom: For some threads, the sync fails at once: "the delegated token is damaged, or belongs to another cluster or an earlier cluster secret". That was 2 of 12 threads in one run.
- Expected: A valid delegated token syncs through the other two, as a user's token does.
- Cause: crates/cdg-server/src/delegated_tokens.rs:66 refuses permanently by the node's own secret, although the node reaches no member. crates/cdg-sync/src/dialer.rs:625 tries another server only if the refusing node is of another restore. Read.
- Elsewhere: a removed node that still runs after the rotation should do the same (not run).
- Fix: A node refuses a delegated token permanently only if the cluster has confirmed its tokens within 5 s. Otherwise the client tries another node.
- Test: the scenario
