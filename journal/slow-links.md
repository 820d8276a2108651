# Round trips and slow links

## Problem

Only single links had been measured. `scripts/benchmark-network` now runs five operations on eight links, with CUBIC and BBR. All figures
here are from one 32-core machine with a load average of 15 to 150, and an optimized debug build.

## Uploading in the first flight

A new process took four round trips for one save: TCP, TLS, the offer, the upload. The upload waited because a store must send
nothing to another cluster, and only the answer to `Open` named the cluster.

| Option | Result |
| --- | --- |
| Upload at once, and let another cluster drop it | Rejected: the text has left, and blob requests need no session. |
| Remember the token of the last sync | Rejected: it changes the store's format, and a cluster can be recreated with the same secret. |
| The node sends a hash of the cluster's ID as TLS 0.5-RTT data | Built. 4.0 to 3.0 round trips; with a new blob, 5.0 to 4.1. |

The first piece of a large chunk does not start early, because copies of one store would all begin an upload that only one completes.

## What each change gained

| Change | Before | After |
| --- | --- | --- |
| Silence timeouts grow by 16 round trips | At 64 kbit/s, 600 ms, a 4 s queue, 3% loss and outages, a blob upload and a backup gave up | All 30 transfers finish |
| The upload window follows the bandwidth-delay product: 100 MB at 200 ms, CUBIC | 12.0 s | 7.9 to 8.9 s |
| A backup's scans share round trips: 1 MB at 1 Mbit/s and 600 ms | 2,048 round trips, so 20 minutes (computed) | 22 s |
| Payloads from 192 B are relayed by reference, and whole entries are cut at their transcript. These were measured only together. | 3.84 to 3.92 copies for 30 replicas behind three site nodes | 3.14 to 3.18; 3.28 for 60 replicas |
| A proxy starts together with the direct route | Fastest acknowledgement 301 ms | Median 140 to 169 ms |

Both site faults cost bytes for each client, so they would have grown with the storm. Entry headers and references still do: extrapolated
to 300 replicas, about 3.7 copies cross the link.

## Results

Ratios to raw TCP for 1 MB, from six runs each: the range of the time, and the worst bytes. Links with outages have only a byte target.

| kbit/s, ms, queue ms, faults | Upload | Blob upload | Download | Clone | Backup |
| --- | --- | --- | --- | --- | --- |
| 64, 600, 4000 | 1.02-1.03; 1.02 | 1.02-1.03; 1.02 | 1.02-1.03; 1.02 | 1.03-1.04; 1.02 | 1.26-1.35; 2.14 |
| The same, 3% loss | 1.01-1.03; 1.04 | 1.00-1.03; 1.02 | 0.96-1.05; 1.02 | 0.98-1.05; 1.02 | 1.20-1.32; 1.58 |
| The same, and outages | 1.27 | 1.39 | 1.35 | 1.34 | 2.34 |
| 256, 600, 4000, loss and outages | 1.17 | 1.22 | 1.45 | 1.36 | 1.49 |
| 1000, 300, 300 | 1.02-1.18; 1.00 | 1.06-1.18; 1.00 | 1.00-1.09; 1.02 | 1.11-1.18; 1.01 | 1.83-2.13; 1.60 |
| 1000, 600, 4000 | 1.12-1.26; 1.00 | 1.22-1.27; 1.00 | 1.03-1.14; 1.00 | 1.20-1.31; 1.01 | 2.05-2.25; 1.24 |
| 4000, 50, 100, ending before the first outage | 0.94-1.34; 1.11 | 1.00-1.23; 1.07 | 0.98-1.27; 1.08 | 1.09-1.30; 1.06 | 1.69-3.78; 1.67 |
| 10000, 600, 4000 | 1.29-1.38; 1.00 | 1.34-1.48; 0.99 | 1.11-1.19; 1.01 | 1.39-1.55; 1.02 | 3.10-3.42; 1.25 |

The target of 1.3 is missed in three ways:

- On the last link raw TCP takes 8.5 round trips, which leaves 2.5. A blob upload adds four (TLS, check, finish, delta), and so does a clone.
- A backup adds about ten round trips, one for each further page of a shard, and 0.2 MB of scans and status. Its worst byte ratios in the
  runs that were inspected were BBR's. The guess, not verified, is that 1,280 tiny responses inflate its estimate of the packet rate.
- With outages, retransmissions and replaced connections cost up to 45%. The raw transfer has no outages, so this ratio is strict.

A clone of 7,784 headers (114 MB) at 200 ms took 5.6 to 7.7 s, against a target of 6. At 1 ms it took 2.3 and 3.5 s under the same load,
and raw TCP needs 3.1 s, so the local work and TCP's slow start explain most of it. A checkout's first sync, 4.4 to 5.3 s, still spends three
round trips on a separate connection that claims the thread's name.

## Wrong guesses

- Downloads at 600 ms first took 1.3 to 1.7 times as long as raw TCP, and the credit window was suspected. The benchmark's clients shared one
  thread, so the host delegated them. With a thread each, they take 1.0 to 1.2. Delegation does cost a distant client those round trips.
- Raw TCP was first given the outages too. Its retransmission timeout reached 120 s, and some transfers had not finished after 20 minutes.
