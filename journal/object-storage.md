# Object storage

## Problem

At the target load a node gains an estimated 6 to 14 TB a year, and a rebuild copies all of it. A model of tiering had given seven rules, and showed that each is needed.
It did not say what an object holds, how a read waits for the bucket, or how the disk is freed. All options below were compared on paper, and only the chosen ones were built.

## What moves

| Option | Outcome |
| --- | --- |
| The whole thread, which returns when a client opens it | Uploads wait for the bucket, and a search for a secret would bring every thread back. |
| A key range, which each scan merges with the shard | Writes into that range need tombstones of their own, and loading a thread reads the bucket. |
| **Only the chunks. An entry keeps its header, and its item number names a position in an object** | Chosen. One function, `read_pieces`, reaches the bucket. Loads, revisions, deletions, transfers and the downloads' caches needed almost no change. |

The price is the headers. In the smaller run below, 1.0 MB of keys stayed beside 18.7 MB of objects, including the 82 threads that were too small to move.

One upload still needed a chunk: a client that is behind has its cursor inside a joined entry, and that check read the order of the entry's runs. An archived entry of several actors
therefore keeps that order in a key of its own, which was 0.9% of the archived bytes.

## Waiting for the bucket

The host's jobs are blocking functions on eight workers. A silent bucket would have stopped them all, and with them the loads that uploads need.

| Option | Outcome |
| --- | --- |
| Fail at a cache miss, and let the client reconnect | A reconnection for each segment. |
| Separate workers for jobs that may read an object | Each job must know that in advance. A digest check of recent deltas would wait behind blocked reads. |
| **The job detaches when it is about to block** | Chosen. No call site changes, and a miss costs one new thread. |

The index was overlooked at first. Its reads share a loop with the queries, so a silent bucket would have stalled searches and restarted the worker. They now wait for 500 ms at most.

The first process test of an outage got `unavailable` without a cause, because the client forgot the error when its next session opened. A timeout now names it.

## Redaction

The model writes a new object at once. Here the chunks return to the shard, and a later pass archives them again. So an erasure needs no write to the bucket, and
uses the existing rewrite. The copy takes many Raft entries, and the pointer goes last. A first design looked for archived *entries*, which would have left the key after a failover
between the redacted entry and the pointer. It now looks for *pointers that overlap* the entry, and a test fails over at 16 moments of that copy.

## Freeing the disk

| Option | Outcome |
| --- | --- |
| Overwrite the entries | The space returns only when the oldest layer is compacted, which may take years. |
| An erasure for each object | A checkpoint and a sweep for each thread. |
| **Range tombstones that wait for a minute, or for 512 of them** | Chosen. Any erasure in the shard makes them due, since they hide plaintext that a redaction must reach. |

## Garbage

The model waits until every replica has fsynced the removal of a pointer. The code requires a healthy shard and a mark that is 30 days old. A time in the leader's memory
would never expire on a node that restarts monthly, so the marks are keys of the shard.

## The client library

`object_store` is built without its default HTTP client, which would have added `reqwest` and a second TLS setup. An adapter of 70 lines sends its requests through `ureq`.
Ten crates were added to the lock file.

## Measurements

[Performance](../docs/performance.md#object-storage) has the table. A guess that was wrong: the files shrank only from 26 to 4.5 MB, and from 239 to 65 MB, which looked like
large headers. A restore of the smaller one had 1.2 MB, so the rest is dead data. It is probably the entries that joins had replaced in the threads that stayed, which no
compaction had reached on the idle node.

SeaweedFS 4.18 blocks a write for minutes if it arrives before the volume server has registered, and its filer keeps HTTP/1.0 connections open. The test kit waits for the first, and reads by `Content-Length`.

## Tests

`cdg-faults run --archive` passed all 23 finished runs: seeds 1 to 17 before the scan began to withhold threads, and 200 to 205 with it and `--shared-role write`. The last 20
had 70 cuts of the bucket's link, 26 restores, 17 forced recoveries and 92 redactions. The harness cannot decrypt objects, so it does not see a key that outlives its redaction.
The process tests search the nodes' files for that key.

Each of these changes made a protocol test fail: recalling only for archived entries, committing without comparing the source, and storing no actor order.

An endpoint with TLS and a `prefix` was tried once, with archiving, reads, a backup and a restore. No test covers it.

## Independent test

A model that had not written the code ran these against three nodes and SeaweedFS on loopback, and compared what new replicas received with what was uploaded. No case lost data,
served redacted text or reported a thread as missing.

| Case | Result |
| --- | --- |
| `redact --text` with a refusing and a silent bucket, then a failover; five runs | Uploads were acknowledged within 20 ms, `cdg_pending_erasures` stayed above 0, and no file had the text once it was 0. |
| **The same after a search that found 24 archived threads** | **Bug: a thread without objects was unavailable for 58 s.** The four on-demand scans each waited 10 s for the bucket. Threads with objects now have their own two workers. |
| Garbage collection with a delay of 1 s: a drill that deletes every thread, an old disk, three paused leaders | No object in use was deleted. |
| Swapped, truncated, empty and deleted objects | `unavailable`. Copies from a backup repaired them. |
| The bucket is lost | A backup that lacked an object failed, and the earlier generation restored whole. The log named no thread, so nobody could delete the lost one; it now does. |
| A thread of 64 MiB with caches, head views and files first, before and after archiving | Equal files and state hashes |
| Three disks of 200 MiB at their reserve | Archiving went on, and freed them after its one-minute delay. |
| **One node names another prefix** | **Bug: it archived six threads there**, while it logged that the bucket lacked objects. They were unavailable once its file was corrected. A pass now stores nothing while objects are missing, at the price of a second listing. |
| One node has no `archive.toml` | `unavailable`, but no metric or log line told the operator. Both do now. |
| **A syntax error in the secret's line; a password in the endpoint** | **Bug: the log had them.** An error in any TOML file now has only the line number, and such an endpoint is refused. |

The check for missing objects cannot see a wrong bucket while the node's shards have no object. That would need an identifier of the bucket in the replicated state. Those objects are intact
in the other bucket, and `cdg_archive_missing_objects` reports them when the shard's leader or the file changes.

**Eight objects instead of six.** The erasure test once counted two objects too many, which was attributed to passes beside the redaction. That did not happen in 18 runs. The probable cause is in
the test kit: SeaweedFS answers its first write at once, and blocks the next ones for about 19 s, while it creates volumes. The kit's probe was the first write. A node's upload then timed out after 10 s and still
arrived, once for each of the test's two threads. Two other tests failed in that way. A first guess, that the probe was too small to need a volume, was wrong; the kit now writes twice.

The relaxed test was right that a cut upload may leave garbage, but it bounded nothing. It now requires exactly two objects at first, and that later passes keep the thread's new object.

## What stands in the way

- **Nothing ran above 2.4 GB of objects, or against a remote service.** The 100 ms of the table are a delay in a proxy.
- **A large backlog rewrites files repeatedly.** Each sweep of 512 tombstones rewrites every file with a match. The order of last activity was expected to keep that to a few files, which was
  wrong. For 2.4 GB in 10,795 objects the node made 21 sweeps and wrote 31 GB in 727 s, against 17 s for 205 MB. The early sweeps each wrote about 2 GB, most of the store, so the cost is about
  quadratic there. Rewriting a sealed file only when a quarter of it is dead would bound it, but a later redaction would then have to find the dead pieces.
- **Entries that were not joined keep their headers.** A busy node starts no joins, and a pass does not ask for them. In that run 5.1M entries stayed, with 632 MB of the 642 MB in a backup's pages.
  Joining a thread before its first object would remove most of that.
- **`cdg redact --text` and an index rebuild read every object** of their project or shards.
- **A backup lists every object's file** in each run, and a pass lists the whole bucket.
- **Not built:** archived blobs, and a command that brings all threads back.
- The simulator has no bucket. The protocol tests of `cdg-host` have one in memory, and the fault harness a real one.
