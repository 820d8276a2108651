# Storm fan-out: who merges

**Problem.** 300 replicas repeat one merge. The host could do it once and ship the result beside the deltas, which replicas need
in any case.

**Options.** All four were built at the engine level and gave equal text and provenance checksums (867ab4c; removed in 31ea060).
They were not connected to the wire protocol. *View* is a snapshot of only the visible pieces. Times are wall time on one core of a
heavily loaded machine, about twice those of an idle one, so only their ratios count. Typing is the median of three runs; the others
ran once.

| Workload (bytes of deltas) | Shipped | Extra bytes | Host | Replica |
| --- | --- | --- | --- | --- |
| typing (14.6 MB) | Nothing | 0 | 0 | 2.99 s |
| | Resolved forks | 34.8 MB | 4.4 s | 1.97 s |
| | Snapshots | 48.6 MB | 5.3 s | 1.58 s |
| | Views | 13.2 MB | 5.0 s | 0.53 s |
| scattered (47.2 MB) | Nothing | 0 | 0 | 13 to 26 s |
| | Resolved forks | 65.5 MB | 17.7 s | 1.8 s |
| | Snapshots | 85.2 MB | 14.5 s | 1.2 s |
| | Views | 75.4 MB | 15.2 s | 1.1 s |
| agent at scale 0.1 (26.1 MB) | Nothing | 0 | 0 | 0.60 s |
| | Resolved forks | 21.6 MB | 1.1 s | 0.42 s |
| | Snapshots | 37.1 MB | 1.5 s | 0.38 s |
| | Views | 10.4 MB | 1.0 s | 0.10 s |

Each shipped form repeats the text. In the typing deltas that text takes 8 MB, so referring to it would not change the outcome.

**Decision.** Each replica merges. For typing, the best alternative saves about 1.1 s of an idle replica's 1.3 s, and adds 4.0 GB to
the storm. Computed from those sizes:

| Network | Time for the extra bytes | Net effect |
| --- | --- | --- |
| Our three nodes, at the measured 320 to 640 MB/s each | 2.1 to 4.1 s | 1 to 3 s slower |
| Three 10 Gbit/s links | 1.06 s | none |
| A laptop at 50 Mbit/s | 2.1 s | 1 s slower, and more with several cores |
| Everything on one 32-core machine | about 2.5 s | about 9 s faster |

Shipping wins only on the one-machine benchmark, which is not a deployment, and for scattered edits on a fast network. A view also
cannot be edited, so the replica would still merge before its next write. Keeping the engine off the nodes means that no delta can
make them spend CPU or memory on a merge.

**Wrong guess.** I expected resolved runs to be about as small as the deltas. An offset near the cursor takes under a byte; a
character's identity, its deleter and its Fugue depths take four.
