# Overlapping the storm's uploads and downloads

## Problem

On 41 machines, the `mixed` storm's phases ran one after another. With caches, uploads ended at 2.1 s, files parts were stored at 2.6 s, and the
transcripts then took until 5.4 s at the median. Replica machines were 50 to 90% idle from 0.3 to 1.5 s, and the followers sent nothing.
Without caches, the followers sent 50 MB/s each during the uploads, and the last files parts came 1 s after the median.

A temporary log printed each node's queues, credit and link window ten times a second. It showed:

| Route | Observation | Cause |
| --- | --- | --- |
| Cached | Transcripts advanced at 70 to 85 MB/s. Nearly all 300 sessions were out of credit, and almost none waited for a read | Inferred: a window of 16 MiB over about 200 ms, which a block takes through a root replica and a tree of busy machines |
| Cached | 32 replicas on four machines ended 1.5 s after the others, at 33 MB/s | Inferred: a late cache has the least load, so it became the parent of the caches behind it |
| Direct | The links carried about 1.8 GB/s from 2 to 7.5 s, which is the files parts. The hold of transcripts had expired at 5.2 s | The links, and their idle time during the uploads |
| Direct | One node sent 30 MB/s for a second. Its clients stopped returning credit, and then its probes took 80 to 360 ms | A stall of that machine's network. The link window followed it, and recovered in 0.3 s |

## Changes

The simulated storm is `replicas_store_transcripts_from_a_follower_during_the_uploads`: a fifth of the replicas and bytes, with replicas that
store at 30 MB/s. Times are for the slowest replica. It has no CPU time.

| Change | Evidence |
| --- | --- |
| A follower supplies the caches while the host is busy, transcripts included | Simulated with unscaled upload windows: rejoin 2,303 became 1,986 ms, and the host's downloads 34 MB became 0. With scaled windows, 0.6 to 0.8 s remain after the last acknowledgement, of 1.1 s of storing |
| That follower is the one with the greatest matched index, and is replaced when it is 150 ms behind | On real machines, one follower often received the uploads at half the other's rate, and ended 1.5 to 2.5 s later. In a real run without this choice, that follower supplied the caches until the host replaced it at 1.25 s; rejoin p50 and p99 were 3.6 and 4.2 s. The choice has run only in the simulator and on one machine |
| New entries are delegated every 100 ms, and transcripts continue behind them without a new delegation | By construction, two frames on the host for each stream and interval. Not measured alone |
| Entries pass transcripts in the client's queue; their blocks and those of messages go first at the source | The second part alone, simulated: the last message at 1,711 instead of 1,792 ms |
| A follower answers requests for messages from its cached entries | Simulated: the host sent 0.7 instead of 6.3 MB, and the last message came at 1,639 instead of 1,773 ms |
| A cached fetch has a window of 48 MiB; parents come from the first two thirds of a block's caches | Six real runs with both, and with the host as the source: in two that were examined, a machine received 85 to 110 MB/s, and in five the rejoin p99 was within 0.9 s of the median, instead of 1.4 to 2.1 s. Other changes were in those builds, so neither was measured alone |
| Large blocks are sealed by up to seven jobs | No gain shown; see the wrong guesses |
| A cache stays the root of a block when its replica reconnects | Simulated, a source that drops to 2 MB/s: rejoin 2,913 instead of 4,192 ms |
| Direct: followers send 400 MB/s during the uploads, not 50, and the hold lasts while files fill the host's link | See below |

Direct route on one set of machines, one run each, p99 seconds. The variants held transcripts by a fixed rule: until 96% had the files, for at most 12 s.
That would idle the links behind a few slow clients, so the rule that landed depends on the host's link, and has not run on those machines.

| Variant | Acknowledged | Files parts | Ready | Rejoin | The slowest node lost, % of cores |
| --- | --- | --- | --- | --- | --- |
| Before | 1.94 | 8.89 | 9.82 | 32.1 | Not recorded |
| 400 MB/s and the longer hold | 2.17 | 7.71 | 9.06 | 33.8 | 31 |
| And a link window of at least 16 MiB | 2.13 | 7.02 | 8.20 | 28.1 | 7 |

The last row was not adopted. The window is usually 11 to 19 MB anyway, the nodes' speed explains the difference as well, and a larger minimum would lengthen other threads' queues.

## Options that were not built

| Option | Reason |
| --- | --- |
| The host sends transcripts during the uploads | 151 MB more through the tunnel that limits the uploads, about a fifth by its measured costs |
| Both followers supply the caches | Two trees over the same caches can form a cycle, which lasts until a probe |
| Whole entries during the uploads | A replica stores about as fast as the storm uploads, so the last files parts would wait behind transcripts |
| One open-ended delegation | The host would learn no position, and could not detect a source that lags |

## Wrong guesses

- **One sealing worker was the limit of 85 MB/s.** With seven, the rate was the same, and no session waited for a read. They stay for the larger window, without evidence.
- **The first real runs fell back to the host because a client's connect timeout included its own encoding.** That flaw existed and is fixed, but it was not the cause: the server relays every fetch
  with a cache to the host. The simulator has no such layer, so all its tests passed. A local storm of 32 processes showed it at once, and should have come first.
- **Either follower would do as the source.** See the second row of the changes.

## What stands in the way

- **Direct ready cannot reach 1.3 times its floor of 4.7 s.** The links gave 1.8 to 2.1 GB/s with TLS, the host sends nothing for the 2 s of the uploads, and the read after the last files part takes 0.9 to 1.3 s.
- **The caches' supply after the uploads rose by only about a quarter with three times the window,** so latency is not its only limit. In one run all replicas still ended together, with 40% of their cores idle,
  while the host sent twice what a machine received. Repeated fills after probes are a guess; the caches' counters were not read.
- **Replica machines are fully busy from the end of the uploads until they are ready.** The overlap can use only the idle time between the encoding of the backlogs and the end of the uploads.
- **One client of release 0.4, or one that reaches no follower, returns the whole storm to the host.** It then runs in phases, as before.
- **No process test requires the follower to serve.** That needs a busy host, which depends on timing. The seeded fault runs probably have too few sessions to reach it.
