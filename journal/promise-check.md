# Checking the promises under storms

## Problem

[The fault harness](audit.md) has no caches, and its backlogs are too small for head views. The one scenario that has both injects a single fault,
without a bucket or live writers. Meanwhile replication got a lane that can reorder appends, live entries began to omit repeated parents, any two
nodes could supply a head view, and TLS handshakes got their own threads. So a model that had written none of that listed the promises of the
requirements, the README, [the guarantees](../docs/guarantees.md) and the guides, and wrote [a second driver](../docs/internals/fault-testing.md#storms-under-faults).

## Design

| Option | Outcome |
| --- | --- |
| Storms in `cdg-faults` | Not built. Its links are proxies, and one lane of a link is easier to delay with a routing rule |
| Compare each read with a new replica's, as the scenario does | Rejected: it misses what every replica gets wrong |
| Unique characters and explicit parents, as in `cdg-faults` | Chosen. The characters, blame and messages of each version follow from the requests. Each edit uses the offsets of a read, so it must also produce the predicted text |

Every store is destroyed without a last sync, and all nodes are killed before the final reads.

| Planted fault | Result |
| --- | --- |
| All three disks rolled back before the final reads | `AcknowledgedDeltasArrive` fails. With a witness, the cluster instead stays unhealthy |
| A dropped character, two swapped ones, a dropped message, a wrong cause or an old head in the record | Each run plants all five, and the checker rejects them |

No bug was planted in the product's code.

## Promises

| Promise | Check | Count |
| --- | --- | --- |
| A saved delta survives its process | Each head covers its store's writes, also after SIGKILL during live sync | 43,527 statuses |
| An acknowledged delta survives any crash, and one empty disk. `sync` is never stale | Each head after a sync covers all that anyone had seen acknowledged, or had downloaded, before it began | 23,578 syncs, 12,010,766 deltas |
| No delta before its parents; duplicates have no effect | Versions name only whole, known writes. The final delta count is exact, unless a merge has marked conflicts | Every read; 7,164 writes had 8 parents or more, and 184 over 64 |
| Equal deltas give equal state, and a merge drops no edit | Exact characters at each version, in one order; equal hashes | 96,259 files, 2,006 hashes, 102 merges of forks |
| Each character traces to its message | Blame of each character that was asked for | 3,594 calls |
| Pending text is fetched, and never partial | `get_message` after files first; `list_messages` | 9,828; 3,064 |
| A head view changes no answer | The same checks; no mismatch in a status or a node's metrics | 1,951 statuses showed a used view |
| A cache's failure changes no answer, and fails no sync | The same checks | 219 faults, 9 GB through caches |
| Archived threads sync like others; a bucket's failure only delays | The same checks | 215 faults, 1,812 reads, 722 failed requests |
| Failover only delays; local calls never fail; the cluster heals by itself | No error but a sync's timeout, after 40 s without progress; healthy within 90 s | 184 node faults, 0 timeouts |
| With a witness, a node may reboot beside a dead one | A sync in that state | 6 |
| An upgrade and its rollback lose nothing, and syncs continue | All checks, with clients of both releases | 6 |
| Redacted text is not served, from a cache or the bucket either, and leaves the nodes | A later reader, and after a complete erasure an earlier one; a search of the nodes' files for the plain bytes | 130 redactions |
| A delegated token works only in its thread and role, and ends with its parent | Such syncs are refused, and store nothing on either side. Storms use delegated tokens | 505 attempts |
| Retention deletes no thread within its period | A refusal comes at least 8 s after the last acknowledged upload began | 13 deletions |
| A write commits with its audit event, under the delegating user | An event for each user and thread with an upload, and none for others | 18 logs |
| The other [guarantees](../docs/guarantees.md): damaged and old disks, membership, restores, blobs, checkouts | `cdg-faults run --archive`, with new seeds | 11 runs; also 4 of `hold cut-node-link`, and 1 of `hold reboot-beside-dead-node` |

The counts are from 18 runs with 167 storms, on seeds from 450002, and none broke a promise. Some preceded the forks and the rotation of actors. They shared five cores of an
overloaded machine, and used release and optimized debug builds from before and after the fix below. One further run failed, with both findings below; three failed through mistakes in the driver.

## Findings

| Finding | Outcome |
| --- | --- |
| [The index worker exits during a compaction](bugs/index_worker_exits_during_compaction.md) | Fixed |
| `cdg_pending_erasures` stayed at 1 for 90 s, and for 130 s after a restart without clients | Not a violation, because no time is promised, and not changed. The index confirms an erasure only when no segments are left to merge. That run had sent 50 MB of random text as prompts, and the merges were still running. The driver now sends assistant messages |

The first guess for the worker's exits was its memory limit. It used about 420 MiB of 4,096.

## Review of changed tests

These are a model's verdicts on the tests that changed when [the chain was removed](storm-acknowledgements.md#the-chain-was-removed).

| Test | Verdict |
| --- | --- |
| `small_storms_do_not_wait_for_a_large_one`, from 2 to 3 times the link time of one copy | **Reverted.** The reason given was that two copies take twice that time. But its ten threads have several hosts: the uploads take 671 ms, and the old bound is 818 ms |
| `failed_follower_delays_no_commit` | Accepted. Its one host needs 725 ms for two copies, so the old bound of 544 ms is impossible. It takes 785 ms. The factor of 1.5 and the bound after a failure are unchanged, and the live bound is stricter |
| `storm_with_caches_survives_faults` starts its fault at a backlog of 1 MiB | Accepted. Its checks are unchanged, and a missed trigger still repeats the case |
| The simulator's `chained_bytes` counter is gone | Accepted. It counted removed code |

## Not checked

- Power loss and missing fsyncs: all disks were tmpfs on one machine.
- Storms of full size, and every promise about time or memory.
- Lying nodes and caches, site nodes, proxies, sign-on, the viewer and search answers.
- A redaction during a storm in its thread, and a backup or restore with caches.
- Damaged or missing objects, a bucket over HTTPS, and full disks.
- That each download has an audit event, which a crash may lose; and that each idle thread expires.
- Whether an append was really overtaken, or a list of parents really omitted. No metric counts either.

## Repeat after the last change

c62b6f64, release build of `cdg`, seed 77001, beside the full test suite: the driver's three configurations (witness, small nodes, upgrade from 0.3.1) and one `cdg-faults run --archive` passed,
with 2.5M acknowledged deltas in the driver's runs. Its nodes' counters of archived objects were 0 at the end, so those three runs do not show that a thread was archived.
