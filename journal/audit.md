# Checking the promises from outside

## Problem

The simulator runs the state machines, but not the sockets, TLS, SQLite, backups or commands, and it
was written together with the code that it checks. So a model that had written none of the product listed
the promises of the requirements and the docs ([guarantees](../docs/guarantees.md)), and checked recorded client
histories against them ([method](../docs/fault-testing.md)).

## Design of the checker

| Option | Outcome |
| --- | --- |
| Compare final state hashes | Rejected: equal hashes do not show an edit that every replica dropped, nor a stale sync. |
| Replay the history through a second merge | Rejected: the model tests do that, and it says nothing about when a delta must arrive. |
| Unique characters, explicit parents, sets of writes | Chosen. Content and blame follow from the requests, and a lost response is resolved by finding its characters. |

A client that still holds an acknowledged delta uploads it again when the cluster has lost it, which
hides the loss. So one client deletes its store after every sync, and all stores are deleted before the
final reads.

Bugs planted in a scratch copy, one at a time, on the same seeds. Failures from the real findings below
are not counted as catches.

| Planted bug | Runs that caught it | Check |
| --- | --- | --- |
| Drop some runs in a merge, equally on all replicas | 4 of 4 | `CompleteState` |
| Acknowledge at proposal | 2 of 4 | `AcknowledgedDeltasArrive` |
| Skip ReadIndex | 3 of 12 | `AcknowledgedDeltasArrive` |
| Skip recovery on a disk that is not empty | 1 of 12 | `AcknowledgedDeltasArrive` |
| Redact text without the purge flag | 0 of 4 | Missed at first; see [erasure checks](#erasure-checks). |

## Findings

| # | Found by | Fault | Fix |
| --- | --- | --- | --- |
| 1 | `Erasure`, 2 of 30 runs | A restore to four nodes wrote every shard to every node. Redactions never reached the copies on nodes that were not replicas. | Restore only a node's own shards. |
| 2 | Final clone, 2 runs | A sync that was cut between erasing a blob and uploading its redaction left a thread that no new replica could clone. | A blob that the cluster has erased reads as erased. |
| 3 | `Convergence`, 4 of 65 runs | `cdg verify` reported a mismatch when a redaction arrived while it ran (6 of 20 in a direct reproduction). | It repeats the comparison. |
| 4 | Flipped store bits | A damaged write-ahead log silently dropped deltas that a completed `sync` had stored. | The `saved` watermark covers them. |
| 5 | Flipped store bits, 2 of 72 threads | A write whose process was killed before the fsync was visible after a restart, but still not durable. | Opening a store fsyncs earlier commits. |
| 6 | Fuzzing | A replica set with one voter, followed by a handover, made the Raft library panic. | A sole voter campaigns only with a synced log. |
| 7 | Fuzzing | A thread checkpoint with an impossible offset overflowed a subtraction. | The decoder refuses it. A second input reached the same line, so the subtraction also saturates. |
| 8 | Fuzzing | A text snapshot with altered content and valid checksums makes reads panic. | Blocks are validated when they are read, and damage repeats the read from the deltas ([reading-snapshots.md](reading-snapshots.md)). The fuzz target covers reads and merges. |
| 9 | `CompleteState`, 1 of 420 runs | A store with a flipped bit in `store.db` returned wrong text and no error. No checksum covers a chunk's position, and a test shows that a flipped one returned other runs. | The previous row had to confirm the position. A later campaign reproduced the wrong text and found other wrong answers, so every page now has a checksum: [store integrity](store-integrity.md). |
| 10 | `AcknowledgedDeltasArrive`, 1 of 20 later runs | A message was redacted before its first upload, which was cut before the redaction. Others showed placeholders without a committed redaction, until that store synced again. | Redactions are delivered first: [redaction order](redaction-order.md). |

None of them lost an acknowledged delta, or a delta whose write had returned.

## Results

| Pass | Runs of 10 node faults, with new seeds | Separate machines |
| --- | --- | --- |
| First | 80 of 95 passed: findings 1 to 4, and harness errors | 3 of 12 threads failed: findings 3 and 4 |
| Second, at `4a73776` | 252 of 252 passed | 2 of 72 threads failed: finding 5 |
| Third, at `5e40951` | 419 of 420 passed: finding 9 | All 72 threads passed |
| After the change for finding 9 | 19 of 20 passed, with 8 faults each: finding 10 | Not repeated |
| After the fixes of findings 9 and 10, at `b8fd400` | 200 of 200 passed, as did 20,000 simulator seeds. They ran on tmpfs on a busy machine: 959,239 calls, 676 redactions, 137 restores and 985 flipped store bits, but only 42 flipped snapshot bits | Not repeated |

The third pass checked 5.1M calls, 193,007 syncs and 1.47M acknowledged deltas. Faults in its 419 passing runs:

| Target | Count of each fault |
| --- | --- |
| Node process | Kill 460, kill all 492, terminate 280, pause 266 |
| Node network | Isolate 530, block input 278, block output 268, cut one link 272 |
| Node disk | Wipe 302, roll back 267, flip a bit 270 |
| Cluster | Add 588, remove 254, remove a dead node 300, restore 292, low limits 112 |
| Client process | Kill during a write 22,251 or a sync 8,797, pause 4,363, restart 4,392 |
| Client network | Cut 4,387, block responses 4,303 |
| Client store | Copy 8,691, switch to the copy 5,063, roll back 2,526, wipe 4,304, redact 3,214, flip a bit of history 4,349 or of a snapshot 2,059 |

On separate machines, three 4-core nodes with TLS and tokens served 28 recorded clients for 230 s. Beside them ran
the fleet at scale 0.1, and ten machines that each repeated a storm of 30 replicas. The faults were power loss
of one node and of all nodes (twice each), three silent partitions (one of them one-way), an 8 s pause, a machine
replaced by an empty one, and a node added and another removed. Each node hosted a third of the threads.

In the third pass, none of the 164,527 recorded acknowledged deltas was lost. All 573 storms and the fleet's 28.8M
deltas verified, and the fleet's slowest acknowledgement took 8.5 s. A client machine lost power four times, and
kept all 96,703 saved writes.

Each fuzz target ran for 5 to 15 minutes in all, on one core.

## Changes to checks

- **`get_status` is not atomic.** The first checker compared its count with its own version, but a download
  can arrive between the two. The count is now compared with what was known before the call.
- **Bit-flipped stores** had to keep live downloads that were never fsynced, which the store does not
  promise. They may now drop those, and nothing else. The store's author read the change. The new check
  still rejects the histories of finding 4.
- **The simulator's `list_early_erasures`**, read as its second reader, was weaker than the check that it replaced: it
  accepted text erased by a redaction that never committed. It now requires a committed one.

- **A redaction is one delta without parents** in the checker's graph, as it now is in the product. Placeholders used
  to count as an acknowledged redaction, which the next sync had to deliver. The store that shows them must now
  already hold it. The simulator's `list_early_erasures` is gone for the same reason.

## Erasure checks

Any erasure starts a checkpoint, which also removes text whose own purge was skipped. So the harness now ends with
redactions on the idle cluster, one at a time. A new client also redacts a blob that a second thread holds.

| Planted bug | Runs that caught it | By |
| --- | --- | --- |
| Redact text without the purge flag | 2 of 2 | The existing search in both. A single idle probe of a segment caught only one, so there are now two. |
| Redact a blob without the purge flag | 2 of 2 | The idle probe |
| A replica ignores the project's list of redacted blobs | 2 of 2 | The search of replicas |

## Wrong guesses

- One 270 s recording made a 4 GB history, because reads grow with the thread. Long recordings now move to
  new threads every 40 s (1.4 GB for 230 s).
- The test kit's ports were inside some machines' ephemeral range. Of 360 runs there, 76 passed and the rest
  failed on port collisions. The ports are now below 16,000.
- Four paused clients died at one instant, which looked like a crash. The shell that had started the harness in the
  background had exited; a stopped `sleep` died in the same way.
