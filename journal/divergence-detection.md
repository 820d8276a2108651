# Which versions replicas compare

## Problem

The host compares state hashes that replicas report for one version. Replicas reported one only after
`get_state_hash`, which no editor calls, so a wrong cache could go unnoticed. A hash reads every file and
message, so it cannot be on the path of a save or a sync.

## Options

Only the last was built.

| Option | Outcome |
| --- | --- |
| At snapshots, as first planned | Snapshots are per file and depend on what each replica read, so no two replicas share their versions. |
| At each delta whose ID has certain bits | All replicas agree on them even in a busy thread, but a short thread has none, and the final state is never checked. |
| The host computes the hash | Nodes would have to merge, which they otherwise never do for sync. |
| The head of `main` in a quiescent, acknowledged store | Chosen. Synced replicas reach it with no coordination, and it is the state that people read. |

The hash runs on a low-priority thread with its own replica, so it takes no lock that a request needs. A pause of
100 times its duration follows.

## Limits

A process that exits within about 4 s of its last change may report nothing, and so does a thread that never pauses
for 2 s. The hash covers the store and its snapshots, not the memory of the replica that serves requests.
