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

RESULTS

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
