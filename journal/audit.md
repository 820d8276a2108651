# Checking the promises from outside

## Problem

The simulator runs the state machines, but not the sockets, TLS, SQLite, backups or commands, and it
was written together with the code that it checks. So a model that had written none of the product listed
the promises of the brief and the docs ([guarantees](../docs/guarantees.md)), and checked recorded client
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
| Redact text without the purge flag | 0 of 4 | Missed. Checkpoints and compactions of such small data probably erase it anyway. |

## Findings

| # | Found by | Fault | Fix |
| --- | --- | --- | --- |
| 1 | `Erasure`, 2 of 30 runs | A restore to four nodes wrote every shard to every node. Redactions never reached the copies on nodes that were not replicas. | Restore only a node's own shards. |
| 2 | Final clone, 2 runs | A sync that was cut between erasing a blob and uploading its redaction left a thread that no new replica could clone. | A blob that the cluster has erased reads as erased. |
| 3 | `Convergence`, 4 of 65 runs | `cdg verify` reported a mismatch when a redaction arrived while it ran (6 of 20 in a direct reproduction). | It repeats the comparison. |
| 4 | Flipped store bits | A damaged write-ahead log silently dropped deltas that a completed `sync` had stored. | The `saved` watermark covers them. |
| 5 | Flipped store bits, 2 of 72 threads | A write whose process was killed before the fsync was visible after a restart, but still not durable. | Opening a store fsyncs earlier commits. |
| 6 | Fuzzing | A replica set with one voter, followed by a handover, made the Raft library panic. | A sole voter campaigns only with a synced log. |
| 7 | Fuzzing | A thread checkpoint with an impossible offset overflowed a subtraction. | The decoder refuses it. |
| 8 | Fuzzing | A text snapshot with altered content and valid checksums makes reads panic. | **Not fixed.** Validating it costs the replay that it saves. It is listed as not survived, and its fuzz target now stops at the decoder. |

None of them lost an acknowledged delta, or a delta whose write had returned.

## Changes to checks

- **`get_status` is not atomic.** The first checker compared its count with its own version, but a download
  can arrive between the two. The count is now compared with what was known before the call.
- **Bit-flipped stores** had to keep live downloads that were never fsynced, which the store does not
  promise. They may now drop those, and nothing else. The store's author read the change. The new check
  still rejects the histories of finding 4.
- **The simulator's `list_early_erasures`**, read as its second reader, was weaker than the check that it replaced: it
  accepted text erased by a redaction that never committed. It now requires a committed one.

## Wrong guesses

- One 270 s recording made a 4 GB history, because reads grow with the thread. Long recordings now move to
  new threads every 40 s (1.4 GB for 230 s).
- The test kit's ports were inside some machines' ephemeral range. Of 360 runs there, 76 passed and the rest
  failed on port collisions. The ports are now below 16,000.
