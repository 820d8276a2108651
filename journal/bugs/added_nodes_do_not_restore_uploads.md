# Adding nodes to a full cluster does not restore all uploads
- Status: open
- Kind: crashes and hangs
- Known issue: After the disks of three nodes have filled, adding nodes does not restore the uploads of threads that keep two replicas on disks that stay full
- Advice: Enlarge the disks, or run `cdg cluster remove-node --drain` for those nodes
- Scripts: `added_nodes_do_not_restore_uploads`
- Finder: a model that reran the earlier reproductions
- Symptom: After the disks of three nodes had filled, adding three nodes did not restore uploads within 150 s in 1 of 43 runs. Release 0.3 failed none of 10. A model that tested the core once saw a new node refuse uploads for 30 s.
- Cause: The placement balances the number of replicas, and ignores free space. If the nodes are added one after another, most shards keep two old nodes, and refuse uploads while those stay full. No logs of the first failure were kept, so it may have had another cause. The index is a candidate: it resumes when a node leaves its reserve, and in one run grew to about 90 MiB of a 300 MiB disk. The original script passed 60 more runs; in 48 of them, the fullest old node ended with 188 to 254 MiB, and the reserve starts at 240.
- Fix: One was tried and undone. When all other moves had ended, the membership leader moved one replica at a time out of each shard whose majority lacked space, to a node with a higher ID than every node without space. The scenario passed. But nodes do not know each other's free space: when a runaway log kept three of five equal nodes in their reserve for 25 s, the moves filled the other two, and 14 of 20 threads refused uploads after the log was deleted. A fix needs the free space of each node and the size of each shard in the peers' packets. Rejected: choosing such targets when a node is added would give two new nodes all data, although even moves would have freed the old disks.
- Test: the scenario of the same name, an expected failure. It failed in 5 of 5 runs.
