# Restart markers and witnesses

## Problem

With one node dead, a restart of a second one paused their common threads until the first returned or an operator forced
recovery. The scenario `two_running_nodes_unavailable` showed it. The restarted node could not tell its disk from an old copy, so it
waited for both other voters. To do better it needs either a proof that its disk is current, or a third node that knows of each commit.
`docs/internals/replication.md` has the resulting rules.

## The marker

| Option | Result |
| --- | --- |
| A new incarnation, and a report that names the previous one | Not built. It needs a new field in reports, so it would not work before an upgrade is finished, and it needs extra rules for proposed sets. |
| The same incarnation again | Not built. Sessions, query IDs and chunk requests assume that an incarnation is one process. |
| **The same number and the next nonce** | Built. Peers see an ordinary restart, and refuse the process exactly where they would refuse its predecessor. A resumed process is then a paused one, which the fault model already covers. No packet or stored format changes. |
| Floors in the log instead of the marker | Not built: a format change, for 40 bytes less in memory for each group. |
| A memory map | Not built. One `pwrite` to a tmpfs for each sync needs no `unsafe`, and the simulator's disk can stand in for it. |

The first idea for the position was the end of the log alone. That is not enough: a transfer is acknowledged after a checkpoint, with no
log record, so the marker also holds the checkpoint's number.

## Witnesses

A commit that survives a power loss, one dead node and one old disk must be durable on three nodes. So no design with that coverage can
acknowledge after two fsyncs, as a group without witnesses does.

| Option | Result |
| --- | --- |
| A fourth Raft voter in every cluster of four or more | Rejected on paper. With three zones it shares a zone with a replica, so a zone outage would stop the shard. Any dead replica with a dead witness would too. |
| **Up to two witnesses, with a majority of the voters in every quorum** | Built, as a joint configuration of the Raft library. With two, no pair of failures stops a group that survived it before. Every earlier recovery rule stays valid, and witnesses can change in one step. |
| Sending positions to the witness in parallel with the entries | The model's `witness-runs-ahead`: after a power loss the witness is ahead of both running voters. |
| A third acknowledgement from memory, without an fsync | Not built. It would cost almost no latency, but would not cover a power loss of all nodes. |
| A witness that stores only a term, a vote and a position | Not built. It needs its own records, votes, reports, proposed sets and histories. A log without payloads reuses all of them, for about 6 bytes an entry. |
| Asking the witness for every commit | Not built. The third voter nearly always answers first, so the leader asks only after 3 ms. |

Demotion could not be deleted: three nodes without a witness still need it for a reboot beside a node that has long been dead. The same holds for
the demotions at a shutdown and after a blocked recovery.

The cost in availability is in clusters with exactly one witness, which need three of their four nodes. Before, two dead nodes of four left
half of the shards running. A forced recovery resumes such a group without loss.

## Forced recovery without a quorum

| Option | Result |
| --- | --- |
| The command starts an empty stand-in for the dead node | Not built. The workstation would need the cluster secret, a certificate, and an address that nodes can dial. |
| The best replica commits a new set alone | Rejected on paper. If it crashes at once and the others continue, its set later overrules hours of their writes. |
| **The running replicas elect a leader among themselves** | Built. |

The simulator found three problems in the first version, in 16 of 1,000 seeds and then 8 of 2,500:

- A learner kept its forced voters after the other one had gone, and refused the real leader forever. It now follows both sets.
- After an interrupted recovery, the proposed set needed a learner whose acknowledgements did not count.
- The excluded node returned with its old set, while one forced voter was empty and the other one was down. Those two nodes see exactly
  what they would see had nothing been forced, so no protocol can prevent this loss. The documented fault model already counts an ignored
  node as the one bad disk, and the simulator's disasters now do so where a node was excluded from a quorum.

A model that did not write that allowance reviewed it. The evidence is equal, and the fault model predates it. But the outcome is a loss after the
failure of one disk, so it became [a bug](bugs/excluded_nodes_accept_lost_writes.md). With four nodes, the returning nodes acknowledged a write on the earlier timeline in all
four variants that were tried, and the cluster later discarded it. One such history with three nodes lost nothing.

The allowance also removes the fault, where it could excuse only the later writes. A trial that kept the fault and excused those passed 1,500 seeds from 1000,
including the checks of earlier writes, timelines and liveness. It did not count how many seeds had such a loss, and is not committed.

## Disks that lack a forced recovery

Two recoveries skip a node that can be a forced voter: the one by witness reports, and that of one of two voters. With a bad disk, both let the
excluded nodes continue the earlier timeline.

| Option | Result |
| --- | --- |
| Never skip a report | It closes the case, and ends every reboot beside a dead node. |
| Skip only if a reporter has run without a restart | Rejected on paper. It ends the promise for a power loss, and an excluded node may have been cut off instead of stopped. |
| Treat a disk that is behind its marker as damaged | Rejected on paper: it discards data that a forced recovery may need. |
| Use the marker's floors as the evidence | No change of the marker, but a process that is still recovering has none. |
| **An empty disk skips no report; the marker has epochs; every node is asked for its set** | Built. An old disk still continues unless there is evidence of a forced recovery. |

The price is that an empty disk beside a dead node now waits for that node or for `force-recover` in every cluster, as it did with three voters and
no witness. Three tests that expected it to continue now expect that wait, and also run an old disk. A rebooted voter of a demoted group waits 400 ms more.

The model now also gives a node an empty disk, or an old one with its marker, after the forced recovery. `empty-disk-skips-replica` and
`marker-omits-epoch` have counterexamples in `force-demoted` and `force-witness`; the latter is [the remaining bug](bugs/excluded_nodes_accept_lost_writes.md).

The first version of these rules passed the exhaustive search with one campaign, 3,000 seeds of the simulator, and every scenario. Random walks with
two and four campaigns then found two losses, each after a disk was lost in the middle of a forced recovery. In one, the forced voters had committed a pending demotion, so only
the learner held an entry. In the other, only the learner held the committed forced set. Each got a rule and a scripted test (`recovery-ignores-learner`,
`floor-ignores-proposed-voter`); random walks of 15,000,000 steps miss both, so the exhaustive searches matter. With such a disk, the model excuses the
entries of an epoch that has not committed a set, since that epoch has served nobody.

| Case, with the check of electability | Campaigns | States | Result |
| --- | --- | --- | --- |
| `force-demoted`, now with a reboot; `force-witness` | 1 | 69,853,868; 23,120,218 | Complete |
| `force-demoted` | 2 | 100,000,000 | Stopped at the limit, without a violation |
| `force-demoted`, `force-witness`, `force-move` | 4 | 15,000,000 random steps each | No violation |

With the final rules, the simulator passed 3,000 seeds from 150946112721962. The fault harness passed six runs from seed 3098217816, and one each that holds a restart and a reboot
beside a dead node. The [measurement of a restart](#measurements) was repeated at a load of 100 to 120: 1.11, 1.06 and 1.02 s on three nodes, and 1.12 and 1.09 s on four without the marker.
A third run on four nodes failed in the script, before the restart.

## Fault runs

The simulator passed 20,000 seeds from 30522619536036, with 18,223 restarts beside a dead node, 24,391 wiped or rolled-back disks, 17,485 power losses
of all nodes and 3.9M acknowledged deltas. Two small changes followed, and then 3,000 seeds from 13424035357228 passed. The fault harness passed 18 runs on new
seeds, and 4 runs that hold a restart or reboot beside a dead node. A fifth failed when the shell that had started it exited, and the kernel sent SIGHUP
to its clients.

## Measurements

`cdg cluster up --tls` with 256 shards, in the dev profile, under `cdg-bench fleet --threads 1000 --uploads-per-second 5000`. Node 1 is
killed, and node 2 one second later. Then 24 other threads each sync one message. The times count from the start of node 2. The machine's 32
cores had a load average of 68 to 247. The benchmark's own check passed in every run below.

| Nodes | Node 2 | Slowest of the 24 syncs in each run, s |
| --- | --- | --- |
| 3 | Keeps its marker | 1.11, 1.10, 1.28, 1.11 |
| 4 | Loses its marker | 1.01, 1.03, 0.99 |
| 5 | Loses its marker | 1.06, 1.06, 1.92 |

Three further runs, one of each row, did not sync within 30 s. Their build read `/proc/locks` in a way that stalled every `flock` on the
machine, and the script started node 2 before the killed process was gone. The likely cause is that node 2 found its directory locked and
exited; its log was not kept. No run failed after both were corrected.

**Witnesses make commits slower,** because a commit waits for the slower follower instead of the faster one. Clusters without witnesses are unchanged.
The simulator gives these medians in ms, for 3,000 writes 2 ms apart, with uniform delays of up to 0.3 ms for a packet and 0.5 ms for a turn:

| Longest fsync | No witness | One | Two | No witness, a dead voter | One, a dead voter |
| --- | --- | --- | --- | --- | --- |
| 0.2 ms | 0.58 | 0.80 | 0.79 | 0.69 | 1.28 |
| 1 ms | 0.77 | 1.03 | 1.03 | 0.89 | 1.65 |
| 5 ms | 2.01 | 2.68 | 2.65 | 2.32 | 4.46 |

The p99 rose by 17 to 28%. On four real nodes under the load above, the busy machine hid the difference: the median acknowledgement took 52, 39,
80 and 174 ms without witnesses, and 56, 983, 40 and 93 ms with them, in alternation. The nodes used 11.3 to 14.3 s and 12.8 to 15.9 s of CPU.

## Model checking

`tools/cdg-quorum-model` was written before the code. Unless a row says otherwise, a case has one write, any number of restarts with a marker, and
one old or empty disk on any node. Visited states are 64-bit hashes.

| Case | Further bounds | Campaigns | States | Result |
| --- | --- | --- | --- | --- |
| `three-voters` | A reboot, a replaced machine, reads | 1 | 2,414,489 | Complete |
| `demotion` | Demotion and promotion, a replaced machine, reads | 1 | 11,643,714 | Complete |
| `one-witness` | A reboot, a replaced machine, reads | 1 | 36,630,270 | Complete |
| `two-witnesses` | A replaced machine, reads | 1 | 31,216,084 | Complete |
| `add-witness`, `remove-witness` | Two changes | 0 | 1,509,087 and 3,285,659 | Complete |
| `add-witness`, `remove-witness`, `replace-witness`, `move-voter` | Two or three changes | 1 | 40,000,000 each | Stopped at the limit, without a violation |
| `force-demoted`, `force-witness` | One forced recovery | 1 | 1,335,184 and 1,152,148 | Complete |
| The same, before the last two corrections of forcing in the model | | 2 | 22,834,562 and 31,145,682 | Complete |
| Each case with a change of the set or a forced recovery, except `demotion` | Random walks | 3 | At least 20,000,000 steps each | No violation |
| `everything` | Random walks: six nodes, seven changes, three writes, three reboots, all faults | 4 | 70,000,000 steps | No violation |

The exhaustive searches of `replace-witness`, `move-voter` and `force-move` did not finish, nor did that of `three-voters` with two campaigns.
One counterexample of `force-move` was a gap of the model: its first leader of an epoch did not publish the history in a set of its own, which is
what ends the other nodes' forced quorum.

Each of these removed rules has a counterexample (`--mutation`):

| Mutation | Violation |
| --- | --- |
| `marker-ignores-disk` | Two leaders in a term: the old disk has forgotten a vote. |
| `marker-omits-floor` | A lost entry: the node recovers, crashes, and elects the lagging node. |
| `marker-raises-incarnation` | A stale read: the replaced machine commits without its replacement. |
| `witness-runs-ahead` | A blocked election. |
| `recovery-ignores-stability` | Two leaders in a term: the witness is added, but a campaign still had the quorum of three. |
| `recovery-ignores-proposals` | A lost entry: it was committed by two voters, with the removal of the witness. |
| `candidate-keeps-votes` | Two leaders in a term, with two witnesses. The existing code kept such votes, which was safe while recovery asked the candidate. |
| `read-keeps-acknowledgements` | A stale read, likewise. Random walks missed it in 10,000,000 steps; the exhaustive search finds it. |
| `forcing-ignores-proposals` | Two leaders in a term. This was a bug in the first implementation, which the case `force-move` found and the simulator had not: two of three forced voters commit the removal of one of them. |
