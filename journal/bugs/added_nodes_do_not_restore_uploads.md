# Adding nodes to a full cluster does not restore all uploads
- Status: fixed
- Scripts: `added_nodes_do_not_restore_uploads`
- Finder: a model that reran the earlier reproductions
- Symptom: After the disks of three nodes had filled, adding three nodes did not restore uploads within 150 s in 1 of 43 runs. Release 0.3 failed none of 10. A model that tested the core once saw a new node refuse uploads for 30 s.
- Cause: The placement balances the number of replicas, and ignores free space. If the nodes are added one after another, most shards keep two old nodes, and refuse uploads while those stay full. No logs of the first failure were kept, so it may have had another cause. The index is a candidate: it resumes when a node leaves its reserve, and in one run grew to about 90 MiB of a 300 MiB disk. The original script passed 60 more runs; in 48 of them, the fullest old node ended with 188 to 254 MiB, and the reserve starts at 240.
- Fix: While a node is low on space, each node reports its spare bytes and the size of its shards, and the membership leader gives each shard without space a majority of nodes on which it fits. See [the placement](../placement.md#placing-by-bytes).
- Test: the scenario of the same name, and `tools/cdg-sim/tests/scenarios/disk_space.rs`
