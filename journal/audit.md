# Checking the promises from outside

## Problem

The simulator runs the state machines, but not the sockets, TLS, SQLite, backups or commands, and it
was written together with the code that it checks. So a model that had written none of the product listed
the promises of the requirements and the docs ([guarantees](../docs/guarantees.md)), and checked recorded client
histories against them ([method](../docs/internals/fault-testing.md)).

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
| 11 | Reading the fix of finding 10 | A new replica sent a redaction that came attached to its target back for an acknowledgement, and reported `uploaded_count: 1`. A first large sync builds snapshots only if that count is 0. | Such a redaction is not counted. |

None of them lost an acknowledged delta, or a delta whose write had returned.

## Results

| Pass | Runs of 10 node faults, with new seeds | Separate machines |
| --- | --- | --- |
| First | 80 of 95 passed: findings 1 to 4, and harness errors | 3 of 12 threads failed: findings 3 and 4 |
| Second, at `4a73776` | 252 of 252 passed | 2 of 72 threads failed: finding 5 |
| Third, at `5e40951` | 419 of 420 passed: finding 9 | All 72 threads passed |
| After the change for finding 9 | 19 of 20 passed, with 8 faults each: finding 10 | Not repeated |
| After the fixes of findings 9 and 10, at `b8fd400` | 200 of 200 passed, as did 20,000 simulator seeds. They ran on tmpfs on a busy machine: 959,239 calls, 676 redactions, 137 restores and 985 flipped store bits, but only 42 flipped snapshot bits | Not repeated |
| Fourth, at `afcd62e` | 224 of 224 passed | All recorded threads and 8 full storms passed; see [the second audit](#second-audit) |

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

## Second audit

Another model that had written none of the product listed the promises again, and read the changes since `c9a0228` to
redaction, receipts, page checksums, overlays, repacking and pacing. It tested, but did not read, the snapshot blocks, leader
balancing, placement and reconnection. All results are from release builds of `afcd62e`, on virtual machines with 4 to 8 cores.

### Large files

The harness's files have about 60 characters, so no black-box check reached overlays, bulk merges or snapshots with many
blocks. Comparing replicas would not do: they all take the same fast path. `cdg-faults merge` therefore compares each read with its
own Fugue tree. All 200 runs passed, with 19.7M splices, 80,203 reads, 21,475 notifications, 3,377 redactions and 3,532 restarts.

| Planted bug | Runs of 16 that caught it |
| --- | --- |
| An overlay orders concurrent insertions by descending actor | 15 |
| An overlay ignores the left depth of an insertion | 3 |
| A redaction keeps the cached text of an overlay | 9 |
| A redaction keeps the prepared patches | 1 |
| Two live writers' edits are transformed although they touch | 10 |
| A missed edit is not shifted by the transformation | 9 |
| A change of version does not recount the snapshot's blocks | 7 |

The first workload missed the third to sixth, in one run each. It needed reads around each redaction and downloads of over 10,000 deltas. It also
needed live writers that sometimes catch up, because the transformation never starts while both always miss an edit.

Its writes have at most 12,000 splices, which is too few for the bug that `bd08344` introduced and its author fixed in `a47ab4e`. A
one-off comparison with forks of up to 1.1M scattered splices showed that bug, and passes since the fix.

### Storms on separate machines

Three 4-core nodes with TLS and tokens served eight storms in turn, each of 300 replicas with 50,000 deltas, on ten 8-core
machines. The fleet ran at scale 0.1 around each storm, and 32 recorded clients ran for all 440 s. Each fault hit the storm's host.

A storm's uploads take under a second, which is less than the precision of an injected fault. So in four storms the nodes that were
to fail stopped with SIGSTOP when about half of the uploads were in their log, and any power loss or destruction followed. The host had then
accepted 6.4M to 8.7M of 15M deltas, held 2.5 to 4.3 MB uncommitted, and begun the downloads. For the partitions, the replicas started
in five groups one second apart, and the partition followed the first group's uploads.

| Fault | Slowest acknowledgement | Slowest rejoin, at 30 replicas on 8 cores |
| --- | --- | --- |
| Power loss of the host | 3.0 s | 12.3 s |
| Silent partition from everyone, 7 s | 2.0 s | 12.0 s |
| Silent partition from the other nodes only, 7 s | 2.2 s | 10.5 s |
| Power loss of all nodes, restarted after 5 s | 7.5 s | 14.4 s |
| Pause of 4 s | 3.0 s | 10.6 s |
| Machine destroyed, and replaced by an empty one | 3.3 s | 10.6 s |
| A node is added | 0.9 s | 9.7 s |
| The host is removed | 1.5 s | 9.5 s |

- All 2,400 replicas had the expected text and provenance, and the fleet verified 20.1M deltas.
- The recorded histories, with 1.23M calls, 328,122 acknowledged deltas, 668 redactions and 2,835 blob syncs, had no violation.
- A replica would hide a loss by uploading again, which raises `cursor_mismatches_total`. That stayed 0 on every node, sampled five times a second.
- Then all stores were deleted, the removed node was erased and the others lost power. A new replica of each storm had all 20,001,401
  deltas and the expected state hash. So did another one after a backup of 764 MiB was restored.
- A redacted message and a redacted blob left the files of all three nodes, and were not in the restored ones.

Page checksums could turn a torn write into a store that refuses to open. So eight client machines lost power 16 times each, while two
processes on each of 24 stores saved and redacted messages. Every store opened and verified each time, and kept all 379,347 saved writes.

### Fault runs and simulator

The 224 runs checked 3.1M calls, 133,673 syncs and 897,439 acknowledged deltas.

| Target | Count of each fault |
| --- | --- |
| Node process | Kill 253, kill all 285, terminate 152, pause 154 |
| Node network | Isolate 245, block input 146, block output 141, cut one link 170 |
| Node disk | Wipe 151, roll back 129, flip a bit 166 |
| Cluster | Add 318, remove 157, remove a dead node 152, restore 130, low limits 44 |
| Client process | Kill during a write 13,267 or a sync 5,198, pause 2,578, restart 2,686 |
| Client network | Cut 2,557, block responses 2,574 |
| Client store | Copy 5,139, switch to the copy 3,126, roll back 1,540, wipe 2,643, redact 1,918, flip a bit of history 2,510 or of a snapshot 1,347 |

All 102,000 simulator seeds passed: 34,000 each from 25282183076857, 122706999642332 and 269589084447776. They had 21.4M acknowledged
deltas and 1.29M leader changes.

| Target | Count of each fault |
| --- | --- |
| Packets | Loss 164,419, duplication 166,242, delay 165,483, replay 114,417 |
| Links | Partition 155,392, one-way partition 155,836, cut link 157,466 |
| Node process | Kill 119,427, shutdown 126,204, pause 124,988, power loss 118,761, during start 119,955, of all nodes 108,264 |
| Node clock | Jump 126,730, drift 125,269, stopped 124,754, stopped in a partition 124,807 |
| Node disk | Slow 127,628, stalled 125,717, full 164,681, failed fsync 164,827, flipped bit 118,781, wiped 125,509, rolled back 94,876 |
| Membership | Add 82,327, drain 27,168, remove 33,429, forced recovery 29,634 |
| Client | Partition 164,837, reset 165,426, kill 166,069, clock jump 164,850, full disk 163,746, copied store 164,568, rolled-back store 151,173 |

`1bd6b44` then changed when an overlay falls back to a merge. At `5a71782`, on one machine, 60 merge runs, the comparison of very large
forks, 12 fault runs and 5,000 simulator seeds passed, all with new seeds.

## The final build

With 50 jobs in one harness process, 43 runs passed and one failed before a 400 s timeout ended the rest. Seed 1389474716 did not
report a healthy cluster within 120 s. Its nodes answered status requests and stayed writable, but their peer handshakes, which pass
through the harness's proxies, timed out for up to 100 s and then arrived up to 31 in one instant. That points to the harness process.

To test that, the same machine ran about the same load as 12 processes of 4 jobs, with no other change. In 300 s, 203 new seeds and
that seed passed; none failed, and the timeout ended one that was still progressing.

The cause was found later, with the harness and the nodes of that release: 20 jobs from that seed, confined to 4 busy cores for 100 s, while
`/proc/PID/task/*/syscall` was sampled each second. Descriptor and mapping limits were wrong guesses: 50 jobs reach about half of each.

| Proxies | Most threads waiting for one lock | Longest that a thread was seen waiting |
| --- | --- | --- |
| A thread for each listener, and two for each connection | 851 | 37 s |
| Tasks on two threads (**chosen**), two runs with the current nodes | 18, 10 | 1 s |

The lock is the last field of glibc's `_rtld_global`, its lock of the thread stack cache. Starting or ending a thread takes it, it is not fair, and its
holder also waits for the process's memory map. A proxy whose listener starves there accepts nothing, while the node redials into its backlog, which then
arrives at once. The nodes had no part in it. A full stall of 120 s was not reproduced, because 50 jobs did not fit the machine.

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
- **A delta whose blob exists nowhere** had to converge, and now must not be acknowledged.
- **The refusal of an oversized frame** may follow keepalives. It must still be `LimitExceeded`.

The second audit read the last three, and the other changes to the harness and the simulator since `c9a0228`. None is weaker.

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

## Format 2

A model that had written none of format 2 repeated the audit. The harness had no client that held files without their text, shared a
download or retried a write. With those, 6 of its first 12 runs found a fault in the product.

| Finding | Found by | Change |
| --- | --- | --- |
| A ready replica could not list conflicts offline. The rule for live typing read times, which are in the transcript. | Harness, 5 of 12 runs | Times are read only for concurrent single keystrokes on one branch, and a checkout never fails for them. |
| A sync ended without `relayed_by` when another process had uploaded its saves after the barrier. | Harness, 1 of 12, once the checker compared the writer's store again | One more barrier in that case |
| `cdg backup` never ended under low rate limits: every pass found a newly erased blob. | Harness, 2 of 20 later runs | At most three passes |
| A replica that fetched text which was filled without a digest never showed `restored_by`. | A script of random restores with real stores | Requested entries carry their uploaders. |
| After a restore, pending text came in an entry with deltas whose parents the store lacked, and the sync failed as `corrupt`. | That script, 1 of 75 runs | Of an entry beyond its cursor, the client keeps only deltas that it holds. |
| Pending text that came in several entries was reassembled in the order of arrival, which left the store unreadable. | That script, 1 of 107 runs | A run is taken only after its dependencies. |
| The project index of a node kept the prompts of a shard that had moved away, and missed their redactions. | Harness, 1 of 128 runs, and reading | The records are erased with the replica. |
| A removed node kept the key of blob receipts. | Known | A receipt has a 64-bit code for each secret of a rotation. |

Keystroke conflicts can still need the transcript. Dropping the time from the rule would hide a conflict between offline edits of `2.4.0` to
`3.0.0` and `2.4.1`. Moving times to the files part would fix it, for about 0.2 B a keystroke before ready; that was not built.

A backup can hold a blob's erasure without its delta, because the erasure commits first. In the other order, a client that died in between would
leave the blob readable after an acknowledged redaction. The delta no longer comes with edits that restore the rest of the file, so it holds no content.

One `cdg rpc` process that the harness had paused died of SIGHUP, which neither the product nor the harness sends. The harness now reports exit statuses.

Redaction at scale, one run each on 32 shared cores with an optimized debug build, three nodes and `fleet --scale 0.005`. The host was killed
during its rewrite. Every zstd frame in the files of the nodes and of four stores was then decompressed and searched.

| Messages of 500 kB | `cdg redact --text` | Peak of the host | Copies on the killed host | Copies afterwards |
| --- | --- | --- | --- | --- |
| 420 | 2.7 s | 105 MiB | 396 | 0 |
| 4,200 (2.1 GB) | 36 s | 287 MiB | 4,222 | 0 |

### Sweeps after the fixes

| Build | Simulator seeds | Fault harness runs | Merge checks |
| --- | --- | --- | --- |
| 4a6dee8 | 644,497 of 644,500 | 520 of 520 | 130 of 130 |
| d2e778e | 37,000 of 37,000 | 144 of 144 | 39 of 39 |

Runs that were still in progress when a sweep ended are not counted. The three simulator failures were of liveness, after forced
recoveries. fe51f57 fixes two; seed 204732698085979 is [explained with the identity rules](identity.md#a-replica-set-without-a-log). The store's simulation passed 200,000
seeds on 745be70.

The harness then excused `unavailable` for the rest of a process's life after one files-first sync, and on every store after a restore
with such a process. [Restored text](restored-text.md) has the exact check and its findings.

Three of 24 later runs lacked a new file after a successful `cdg sync`. In the two that recorded times, the harness's write of it had taken 40 ms instead of 1, which fits a
fork in another thread whose child then held the descriptor. The sync silently skipped any file that was open for writing. It now waits, and then names the file.

On bb62db2, 6,000 new simulator seeds passed, and 26 of 27 fault runs, with 37 restores and 27 forced recoveries. In the other run a paused client died of SIGHUP at
about the time that the shell which had started the harness exited, as under [wrong guesses](#wrong-guesses).

## Format 3

A model that had written none of these changes repeated the audit, and added [checkouts with git and hooks](../docs/internals/fault-testing.md#a-run) to the
recorded clients. Three 4-core nodes with TLS ran optimized debug builds. One 8-core machine recorded 44 clients, one ran the `mixed` fleet at scale 0.03, and two
repeated `mixed` storms of 30 replicas. The faults were kills, 6 s pauses, an emptied disk, power loss of one and of all nodes, a disk
limited to 60 operations and 10 MiB a second, a 12 s cut, and a link of 50 Mbit/s with 80 ms of delay and 3% loss. The last three overlapped.

| Finding | Found by | Change |
| --- | --- | --- |
| A sync returned without `relayed_by`, or before its redaction's blobs were erased. It listed its deltas only once the session was open, and an upload in the first flight was acknowledged by then. | `Convergence`, in at least 2 of 20 shared threads | The deltas are listed before the first barrier. |
| A download never ended. Its 4 MiB of entries waited for blobs, and the session decoded no frame until they were committed. Release 0.2 has the same code. | The fleet's final downloads, in 2 of 6 runs | Responses pass the queued entries. |
| A repository's new thread uploaded its import to an unrelated cluster, because only stores recorded their cluster. | A second cluster with the same addresses, certificates and token | The repository's blob store names the cluster of its new threads. |
| A node of 0.2 was accepted as a peer and opened a newer directory, but could not serve the newer entries. | Reading, and a downgrade | Version 3 of the peer handshake and of the directory |
| Deleting a thread just after a failover cancelled its blob erasures. | Known; a test now fails without the change | The deletion waits for them. |
| An uploader that was only claimed could fill unverified text. | Reading a replaced test | Only the author or an administrator may. |

The stalled download gave no error but its timeout. Upload slots, leases, lost barriers and relays were wrong guesses from reading the code, and 11 local runs and 12 shorter
ones on those machines did not reproduce it: they omitted the final downloads. A build that printed a session's state and last frames after 30 s showed the cause at once.
No local sweep had found it, because their threads with blobs are small, and their large threads have no blobs.

A script filled a cluster, a backup, stores with unsynced deltas, and a checkout with a fork and pending hooks, once with each of 0.1 and 0.2. For 0.2 it added a
redaction and 16 MB of pending transcripts. After the upgrade all had the same text, times, blame and state hashes. So did restores of the old generation, and of one that extended it.

The repeat on d0697e2, with new seeds and all those faults, found nothing. It recorded 222,229 calls, 55,590 acknowledged deltas, and 1,408 edits and 4,549 blames in checkouts.
All 12 storms and 3 fleets verified, a new replica of each storm had the expected state hash, and no node counted a cursor mismatch. The slowest acknowledgement took 24 s.
On one machine 39 of 39 fault runs passed; ten that were still in progress are not counted.
The simulator passed 100,000 new seeds, from 910000000, on 8c5af2f.

## Exemptions of the harness

| Exemption | Now |
| --- | --- |
| Any sync could time out while a fault lasted | `cdg-faults hold` requires progress during each single fault. On 0.3 it fails at the first cut link, as [that bug](bugs/one_cut_link_blocks_user_tokens.md) predicts. |
| Every error of `cdg blame`, `cdg sync` and `cdg clone` was ignored | Only pending text, a timeout, and a missing thread after a restore are accepted. |
| `list_conflicts` could be `unavailable` | Rejected |
| A bit-flipped store could give any error, even a panic | Only `corrupt`, or exit status 1 |
| `restored_by` of comments was not compared | Compared as for messages. A store learns it only by a sync, so it cannot be equal before one. |
| The shared thread's users were administrators, who may fill any text | `--shared-role write` requires each user to return that user's own text. |
| The backup before a restore has 100 s, not 3 s | Kept, because 3 s tests the machine's speed. A backup must now also succeed during each single fault. |
