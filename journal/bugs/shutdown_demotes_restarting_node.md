# A graceful shutdown demotes a node that has been down for 0.2 s, so two running nodes stay unavailable; SIGKILL does not
- Status: open
- Kind: crashes and hangs
- Known issue: A graceful shutdown demotes a node that has been down for 0.2 s, so two running nodes stay unavailable; SIGKILL does not
- Advice: Check that the cluster is healthy before you stop a node, and start that node again
- Scripts: `shutdown_demotes_restarting_node`
- Finder: a model that tested the cluster
- Trigger: Two ordinary faults within a second, on three nodes. Node 1 crashes, and restarts after 1 s with its marker. Meanwhile node 2 gets SIGTERM, and stays down.
- Symptom: No shard has a host, and `sync` is `unavailable`.
- Expected: Nodes 1 and 3 serve, as they do if node 2 is killed.
- Cause: crates/cdg-replication/src/group/balance.rs:314 demotes a voter after a failure of any length while another is shutting down. Status confirms two voters, one of them the stopped node. The wording of the limit `returning_node_needs_witness` includes this, but its proof assumes an outage of over 10 s.
- Elsewhere: a disk stall of 1 s counts as such a failure too (read).
- Fix: None yet.
- Test: the scenario, an expected failure
