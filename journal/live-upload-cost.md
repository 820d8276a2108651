# The cost of a live upload

With 50,000 connections and 1.25M deltas/s, the acknowledgement p99 rose from 14 ms in format 1 to between 0.8 and 3.4 s.
Everything below was measured on a saturated machine, where both versions have a high p99, so the cause is not proven.

| Guess | Finding |
| --- | --- |
| Sessions stay relayed until traffic starts | Not seen. With 50,000 clients that connected over 30 s, the nodes had 50,005 connections about 4 s later, and had refused none. |
| The index worker, or handovers | In that run each worker used under 1 s of CPU, and no leader changed under traffic. |
| CPU for each upload | At 6,000 uploads/s, the load generator took 17 to 26% more `perf` samples than in format 1, and the node thread 14 to 20% more (four runs, side by side). Either can saturate at the full rate. |

The client decoded, joined and compressed again every save above the stream encoding's size. It now sends a single stored
chunk as it is, and the host joins it later. That cut its samples in zstd from 943 and 948 to 586 and 626; format 1 has 527
and 505. A first attempt still encoded chunks with a few joinable runs again, and gained nothing, because every streamed
message has some.

The node thread collects changed threads in a hash map in place of an ordered one, whose searches were about 4% of its
samples. That change was not measured by itself.

## Where the time goes

Idle machine, TLS, `--mode zipf` at 1.25M deltas/s, 6 cores for each of three nodes. CPU is in µs for each upload, over all nodes. One run each.

| Mean interval between turns, µs: client workers, node thread, peer workers | Client | Node | Peer | Log | Flush, compaction, joins | Total | p50 / p99, ms |
| --- | --- | --- | --- | --- | --- | --- | --- |
| none, 200, none (before) | 58 | 23 | 9.2 | 3.7 | 25 | 119 | 9.6 / 33; generator lag 15 |
| 250, 200, none | 55 | 22 | 9.7 | 3.6 | 22 | 112 | 8.4 / 27 |
| 250, 400, none | 54 | 22 | 7.9 | 3.3 | 21 | 108 | 9.9 / 26 |
| The same with huge pages; 40 MiB more | 51 | 19 | 9.4 | 3.5 | 21 | 105 | 7.0 / 20 |
| **500, 500, 250 (chosen)** | 48 | 19 | 7.5 | 3.1 | 21 | 98 | 9.0 / 19 |
| 250, 400, none, at 2.5M deltas/s | 37 | 12 | 2.5 | 1.2 | 16 | 69 | 47 / 1,147; generator lag 1,098 |

The workers of a runtime share one rate, and sleep for their turn before they park. That is cheaper than being woken for each socket. Pacing applies only
from 1,000 connections, so that storms and sequential syncs do not wait. On VMs, whose turns were already longer, it changed CPU by under 5%.
Huge pages stay off because of their stalls in storms. At 2.5M deltas/s the nodes kept up while the generator's 14 cores did not, and clients merged
a third of the saves into other uploads, so that row understates the cost.

A node still peaked at about 650 MiB in these runs, against 500 in format 1, although uploads that every session has received no longer enter the entry cache.
The connection attempts after the start were sessions moving from relays to their hosts; with more time to connect there are almost none.

## The floor

An upload that is not batched needs one read and two writes on client sockets, each with a TLS record, two appends and two responses in Raft, three copies in logs and
three in segments. Peer packets and log syncs are shared by a turn. An estimate, from a profile of `mixed` on a loaded machine and from the table:

| Work | µs |
| --- | --- |
| Three system calls; on loopback, a write also runs the receiver's TCP | 20 |
| Three TLS records | 5 |
| Peer links and log | 10 |
| Flushing three copies | 8 |

That is 43 µs before any validation, Raft, compaction or joining, so 60 would leave them 17; they take about 55 with the runtime's overhead. No function in the rest has more than
a few percent. The largest on the node thread is the allocator's first access to a block, which points to cache misses.

`mixed` took 170 µs on five 8-core VMs. Its uploads are larger, so it adds validation and compression (9% of a node's samples), joining (13%) and the
handshakes and relays of one-shot syncs (8%).

Several node threads were not built. The one thread was 64 to 85% busy in the last two rows, so it is the next limit. But on one machine the generator saturates first, and
on VMs the network does, and splitting the thread would not lower the CPU for each upload.

## Still behind format 1

Three nodes and the generator on one 8-core VM, in plaintext, alternating with format 1. The new build had no link-time optimization, and its generator had extra logging,
so these runs probably overstate the difference. They do not show that the regression is gone.

| Measure | Now | Format 1 |
| --- | --- | --- |
| `zipf` at scale 0.25: p99, ms; nearly all of it generator lag | 3,178, 105, 2,720 | 85, 12, 24 |
| Its CPU in the generator; in the nodes, s | 43 to 49; 109 to 130 | 33 to 41; 107 to 117 |
| `one-thread` with 10 replicas: acknowledged of 50,000 uploads/s | 25,200, 26,900, 27,400 | 39,100, 41,400, 37,700 |
| The same with 16 replicas | 31,600, 32,800, 24,900 | 38,500, 42,800, 38,200 |
