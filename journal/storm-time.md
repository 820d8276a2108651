# Where the storm's time goes

## Question for many machines

One 32-core machine cannot hold 300 `mixed` replicas (57 GB of stores and 90 GiB of memory), and loopback has no egress limit. At full size, with one core
for each replica: which resource bounds each phase, how long is the tail, and why are the last machines last? The smallest cluster that answers this is that of the
target: three nodes and 38 machines, all with 8 cores.

## Before caches and head views (9555b9f6)

Full size: `mixed`, 300 replicas, 15M deltas, TLS, the direct route. The machines are AMD EPYC virtual machines whose network is a tunnel on their own cores,
with a round trip of 2 ms. Every replica verified its files in both runs, and its state hash in the first. `docs/benchmarks.md` has the method. Times are seconds.

| | Run 1 | Run 2 | Limit | How the limit was counted |
| --- | --- | --- | --- | --- |
| **Rejoin, p99** | **29.1** | **28.0** | 23.0 | 56.3 GB received, over the 2.45 GB/s of raw TCP from the three nodes to all 38 machines (one 4 s sample between the runs) |
| The same hardware, with one copy for each machine | | | 2.9 | 38 x 188 MB at that rate. Writing eight copies takes the median machine 1.0 and the slowest 2.1 |
| **Acknowledged:** half; 90%; last | 1.5; 2.5; 3.2 | 1.8; 3.3; 3.4 | 0.5 | The host sends 186 MB to each follower at 0.8 GB/s |
| **Files parts stored:** half; 90%; last | 6.4; 7.2; 8.0 | 5.4; 7.4; 7.6 | 4.3 | 300 x 35.1 MB at 2.45 GB/s |
| **Ready:** half; 90%; last | 8.0; 8.9; 12.7 | 6.9; 8.8; 10.9 | 4.3 | The same |
| **Rejoined:** half; 90%; last | 27.4; 28.7; 29.4 | 27.0; 27.9; 28.2 | 23.0 | |
| Long tail of ready; of rejoin | 3.8; 0.7 | 2.1; 0.3 | | |
| One upload request: typical; slowest 1% | 1.5; 2.7 | 1.8; 3.4 | | |
| One message request: typical; slowest 1% | 0.11; 0.46 | 0.14; 0.55 | 0.002 | A round trip |
| *Replicas until 90% had rejoined, % of samples* | | | | |
| Computing, or waiting for a core | 20.9 | 21.6 | | 5.6 and 5.4 s of CPU at the median; 3.9 and 3.8 s until ready |
| On disk | 0.7 | 0.8 | | Their disks were 7% busy |
| Sending, and waiting for the acknowledgement | 3.3 | 3.8 | | |
| Waiting for files parts; for a message | 8.3; 0.3 | 6.1; 0.4 | | |
| Waiting for transcripts | 59.8 | 63.1 | | |
| Already rejoined | 6.8 | 4.2 | | |
| *The three nodes in that time* | | | | |
| Sending, MB/s | 461, 827, 690 | 595, 926, 522 | 762, 892, 792 | Raw TCP. The nodes sent 81% and 84% of it |
| Computing, with the tunnel, % of cores | 26, 33, 34 | 30, 34, 29 | | Disks were 1 to 3% busy |
| Cores taken by the hypervisor, % | 32, 10, 8 | 16, 2, 23 | | The less was taken, the more a node sent |
| *Why the last were last* | | | | |
| Rejoin | Waiting for others | Waiting for others | | All machines share the nodes' links, and end within 1.5 s of the median |
| Ready | A slower machine | The same machine | | Its decoding probe took 2.3x and 1.9x the median machine's, and its replicas 8.4 and 6.0 s of CPU. The next one lost 52% of its cores to the hypervisor in run 1 |

`typing`, one run: rejoined at 3.3; 3.8; 5.8, against a limit of 1.8. Replicas computed for 53% of the time and waited for files parts for 32%. The same machine was last.

**What follows.** Replicas mostly wait for the nodes' links, so the coordination must change: fewer copies must leave the nodes. After that the machines will be busy:
5.5 s of CPU for each replica is more than the whole target, and p99 is set by the slowest machine, because eight replicas are 2.7% of the storm.

A profile of one replica machine (`perf record -a`, in a third run that never finished because one machine missed a fixed start time, so that 292 backlogs arrived and no file was read)
put 52% of the replicas' CPU in the kernel, and **23% in zeroing new pages**. Memory that a replica touches once costs more here than decompression does.

## With caches (cf3bd9c0)

New machines of the same kind, with 2.57 GB/s of raw TCP. Each replica machine runs one `cdg cache`, which starts empty and shares the replicas' cores. This build also has the
first changes to replicas (one decoding of each chunk) and to uploads (no copies, admission by size). Every replica verified its files; no state hash was computed. One run of each route.

| | Cached | Direct | Limit | How the limit was counted |
| --- | --- | --- | --- | --- |
| **Rejoin, p99** | **6.3** (5.9 in a second run) | **26.0** | 2.1; 21.9 | Cached: 0.5 for the uploads, then the slowest machine's 1.6 to write eight copies. Direct: 56.3 GB at 2.57 GB/s |
| Acknowledged: half; 90%; last | 1.5; 2.1; 2.3 | 1.1; 1.7; 1.8 | 0.5 | |
| Files parts stored | 2.7; 2.8; 2.9 | 6.1; 6.3; 6.6 | 0.5; 4.1 | |
| Ready | 4.7; 5.2; 5.8 | 7.6; 7.8; 8.0 | | |
| Rejoined | 5.6; 5.7; 6.3 | 25.7; 26.0; 26.1 | | |
| Message request: typical; slowest 1% | 0.04; 0.38 | | | |
| Replicas: computing; disk, % of samples | 74.1; 2.5 | | | 3.9 s of CPU at the median. Their machines were 78% busy: 43% user, 35% kernel |
| Waiting for the acknowledgement; files parts; message; transcripts | 10.0; 3.1; 0.7; 8.8 | | | |
| Host; each follower, % of cores | 46; 11 | | | The host sent 203 MB/s, and the followers nothing |
| Why the last were last | Slower disks | Waiting for others | | The last two machines' disk probes took 1.5 and 1.6 against 1.0, and their replicas were in disk wait for 19% and 12% |

Replicas sent their caches 249 MB in all, the untimed deep thread included, and the caches sent each other 9.1 GB. A cache took 1.9 to 2.7 s of CPU, nine tenths of it in the kernel.
With four caches paused halfway, rejoin took 6.7. With arrivals over a minute, a replica was ready 1.9 after it connected at the median, and 4.3 at p99.

**What follows.** The machines are now busy, so each needs less to do: the merge that every replica repeats, and the pages that it touches.
