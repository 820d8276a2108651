# Many small files never get snapshots, so an old version can take over 300 ms
- Status: fixed
- Kind: other
- Scripts: `many_files_replay_at_every_open`, `small_files_replay_history`
- Finder: a model that tested the merge engine
- Symptom: Many small files never get snapshots, so an old version can take over 300 ms.
- Cause: The threshold for a snapshot applied to each file alone, and nothing bounded the sum.
- Fix: A pass lowers the threshold until the files below it have at most 524,288 deltas together, but not below 32 for a file; while that limit was 128, files with 50 edits were all replayed. A file with fewer deltas costs about as much to replay as to open ([measurements](../replica-read-cost.md#old-versions)). A lower threshold alone had been tried and dropped, because the read still took over 300 ms at a third of the CPU time. The rest was a wait in Linux for each doubling of the descriptor table, so the table now grows once. At load averages of 80 to 100, the scenario's read took 428–910 ms before, 245–366 with snapshots, and 139–294 with both changes. Cost: its store, whose lines are random, grows from 136 to 544 MiB.
- Test: the scenario `many_files_replay_at_every_open`. It counts the snapshots and only prints the times, which depend on the machine's load. It is less strict than the check of 300 ms that it replaced. `small_files_replay_history` counts the instructions of a read of 12,000 files with 50 edits each.
