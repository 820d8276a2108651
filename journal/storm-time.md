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

## With head views (0e4a1620)

New machines, with slower links: raw TCP gave 700, 484 and 707 MB/s. Cached route, seed 31, one run with each node as the host. Caches start empty and unconnected;
in the previous section they had carried the untimed deep thread. Every replica verified its files and its state hash.

| | Host 1 | Host 2 | Host 3 | How the limit was counted |
| --- | --- | --- | --- | --- |
| **Rejoin, p99** | **7.6** | **11.2** | **6.6** | Release 0.3.1 took 36.6, 40.5 and 39.0 |
| Limit | 2.3 | 2.6 | 2.3 | The host sends 186 MB to each follower at its raw rate, and the slowest machine then writes eight copies in 1.8 |
| Acknowledged: half; 90%; last | 1.6; 2.6; 2.8 | 3.5; 6.4; 6.7 | 1.2; 2.1; 2.3 | Limit 0.5 to 0.8 |
| Files parts stored | 2.9; 2.9; 3.0 | 6.8; 6.8; 7.0 | 2.5; 2.5; 2.7 | |
| Ready | 5.4; 5.9; 6.6 | 8.0; 8.6; 8.8 | 4.6; 4.8; 5.3 | |
| Rejoined | 5.6; 6.1; 7.8 | 10.4; 10.9; 11.2 | 6.0; 6.3; 6.6 | |
| Long tail of rejoin | 1.7 | 0.3 | 0.3 | |
| Upload request: typical; slowest 1% | 1.6; 2.7 | 3.5; 6.6 | 1.2; 2.2 | |
| Message request: typical; slowest 1% | 0.01; 0.32 | 0.05; 1.11 | 0.01; 0.40 | |
| Replicas: computing; disk, % of samples | 72.5; 3.5 | 38.5; 4.8 | 65.8; 6.3 | |
| Waiting for the acknowledgement; files parts; message; transcripts | 12.0; 6.1; 0.0; 1.9 | 25.0; 20.2; 2.8; 7.4 | 6.0; 2.3; 0.5; 14.5 | |
| Host: % of cores; MB/s sent | 46; 198 | 38; 114 | 37; 189 | Followers used 13 to 32% |
| Replicas that had the view in time | 0 | 300 | 220 | |
| Bytes that the chain carried, of 186 MB | 46 | 22 | 91 | |
| Why the last were last | Two slower disks: 32% and 23% in disk wait | Waiting for the host, then disks: 12 to 14% | Slower cores or disks | |

The direct route took 39.3, 41.5 and 35.6 against a limit of 30. In the third run, its replicas waited for transcripts for 58% of the time and for files parts for 17%.
Ready was no better than in release 0.3.1: the last files parts arrived at 11 to 15, where their bytes need 5.9. The cause was not found.

### Head views alone

c91bd401 on the same machines, cached, alternating with `head_view_min_deltas = 0`, with the same host in each pair. Times are p99.

| Host | Ready: without; with | Rejoin | Median CPU until ready | Replicas that had the view in time |
| --- | --- | --- | --- | --- |
| 1 | 7.3; 5.1 | 7.3; 7.9 | 3.8; 2.8 | 300 |
| 2 | 7.7; 9.4 | 9.7; 10.8 | 3.8; 4.0 | 45 |
| 3 | 6.3; 5.9 | 6.3; 5.9 | 3.4; 3.8 | 72 |

**Head views have not shown a gain in rejoin, and one in ready only when they arrive in time.** A late view probably costs time, because a replica that expects one prepares less.
They are still on by default, and save a second of CPU until ready when they do arrive. A first comparison on other machines was worthless: each run had its own thread name,
and all three runs with views happened to get the node that lost 30 to 65% of its cores to the hypervisor.

On one idle 32-core machine, with 300 `typing` replicas and TLS (0e4a1620, three alternating pairs), **head views are the regression against release 0.3.1**:

| | Without | With |
| --- | --- | --- |
| Rejoin, p99 | 22.3, 23.0, 21.3 | 28.5, 30.8, 31.8 |
| A replica's CPU until then, median | 2.2, 2.3, 2.2 | 2.7, 2.9, 3.0 |
| Its peak MiB, median | 242, 243, 242 | 323, 328, 324 |

At least 27 GiB stayed available, so the guess of memory pressure does not explain it here. A replica has a tenth of a core, so its read probably outlasts the 10 s after which the next
write confirms the view. It then pays for both the view and the merge before it is ready. Counting that deadline in the replica's CPU time is untried.

### Other runs

Cached unless stated, p99. Each commit had its own machines, so rows of different commits do not compare.

| Commit; raw TCP in GB/s | Case | Acknowledged | Ready | Rejoin |
| --- | --- | --- | --- | --- |
| ad630490; 2.18 | Two runs | 4.0, 2.5 | 6.8, 6.9 | 8.1, 8.3 |
| | Direct | 1.8 | 8.4 | 25.9 |
| | Unequal. The largest replica compressed its backlog for 9 s, which 71911232 removed | 4.8 | 15.0 | 15.0 |
| 0afac22a; 2.33 | Four runs | 1.3, 1.3, 2.2, 2.8 | 6.3, 6.7, 6.5, 7.6 | 6.7, 7.3, 7.0, 7.8 |
| c91bd401; 2.81 | A host that loses 30 to 65% of its cores, three runs | 12.0, 3.3, 4.2 | 17.2, 6.0, 6.9 | 20.2, 8.3, 9.4 |
| | That host, and a follower paused after 5.4 s | 10.5 | 14.3 | 17.8 |
| | Without views, on the other two hosts | 3.0, 2.6, 2.2 | 8.3, 8.6, 7.1 | 8.3, 14.7, 7.1 |
| | Another host, killed after 5.2 s | 7.0 | 12.5 | 12.6 |

Other threads' acknowledgement p99, by second, was 64 to 207 ms during a direct storm at cf3bd9c0, and 76 to 139 ms at ad630490. It was not measured during the uploads.

### What stands in the way

The best run is 2.9 times its limit.

1. **The replicas' CPU.** From 1.6 s on, their machines were fully busy (0afac22a). A replica needs 3.3 to 3.9 s of one core, and 27% of a machine's CPU went to zeroing new
   pages. Cores are 55 to 70% idle during the uploads, so the pages could be touched then; that is untried. So is a profile-guided build.
2. **One host receives every upload.** Acknowledgements follow its link and cores: 1.3 s with the best host, and 12 s with the worst. The chain aborts after 12 to 49% of the
   bytes, because a follower rejects an append or the commit index lags. A slow host keeps its shard. With the slowest host, release 0.3.1 acknowledged sooner (5.3) than the cached
   route (6.6), perhaps because cached downloads get four times a busy host's budget.
3. **Late views.** The mergers start at once, but their view missed most replicas in three of six runs on these machines.
4. **Late arrivals keep merging.** With arrivals over a minute, a replica used up to 13 s of CPU (p99) before it had its transcripts, against 6.7 before head views, on other machines.

## Question for more machines

Does the cached route hold with 1,000 replicas of 15,000 deltas (target 8 s)? References and connections grow with the replicas, and all of them meet at the host. It needs 125 replica machines.

One run of 0e4a1620, with 2.41 GB/s of raw TCP and every state hash verified. The limit is 1.5 to 2: 0.5 for the uploads, and about 1 for the median machine's disk.

| | Half | 90% | p99 | Last |
| --- | --- | --- | --- | --- |
| Acknowledged | 1.7 | 2.6 | 2.8 | 2.9 |
| Files parts stored | 4.1 | 4.2 | 4.5 | 5.1 |
| Ready | 5.4 | 5.6 | 5.6 | 7.0 |
| **Rejoined** | 8.9 | 9.2 | **10.8** | 11.3 |
| Message request | 0.53 | 0.66 | 0.87 | 1.21 |

It holds, and misses the target. Replicas computed for 44% of the time, were on disk for 3%, and waited for the acknowledgement (16%), files parts (13%), a message (6%)
and transcripts (17%). Unlike with 300, their machines were 42% idle, and all had the view in time. The host sent 2.2 GB, twice as much as for 300, and lost 20% of its cores
to the hypervisor, so it is probably the limit here. The last four machines had lost 38 to 43% of theirs.

## Question after removing the chain

The chain is gone, references are batched, and a read can wait for a head view. One machine shows neither the host's packet rate through a real link nor whether the view arrives
in time when every replica has its own core. Do acknowledgements and ready improve, and what is the limit then? The cluster is again that of the target.

Seed 41, cached, p99, files verified but no state hashes. Each commit had its own machines.

| Commit; raw TCP in GB/s | Case | Acknowledged | Ready | Rejoin | Confirmed |
| --- | --- | --- | --- | --- | --- |
| 648312a6; 1.55 | Hosts 1 and 2 | 3.0, 2.4 | 8.9, 7.4 | 10.2, 8.5 | 12.6, 11.0 |
| | Host 3, beside other threads; under `perf` | 4.5; 2.8 | 8.4; 8.5 | 11.0; 9.4 | 14.0; 12.9 |
| | Host 3 killed; a follower paused | 4.3; 3.7 | 8.1; 8.2 | 13.5; 9.2 | 14.6; 12.1 |
| | Direct | 2.3 | 10.2 | 30.3 | 16.6 |
| f05c70da; 2.53 | With head views, three hosts (the third under `perf`) | 2.0, 1.6, 1.7 | 4.8, 5.3, 5.0 | 5.3, 5.3, 6.6 | 7.6, 8.5, 10.3 |
| | Without, alternating, same hosts | 1.9, 4.5, 1.6 | 7.7, 8.3, 7.1 | 7.7, 9.9, 7.1 | 7.5, 8.2, 6.9 |
| | 648312a6 on these machines, host 3 | 1.5 | 5.6 | 5.9 | 7.7 |

The view reached all 300 replicas in every run that had views. **Head views now pay:** a replica's median CPU until it has rejoined fell from 3.0 to 3.2 s to 2.1 to 2.2 s. They delay the
confirmation by 0.1 to 3.4 s. The second run without views had slow uploads, so its pair overstates the gain. The last row is one run, and shows no gain from the commits between the two,
which include the heap prefault. The machines mattered more: the same commit took 8.5 to 11 s on the first set and 5.9 s on the second.

## Question for the finished storm

Do the cached and the direct route meet their targets against release 0.3.1, with a new seed and verified state hashes, and what do the variants and faults cost? The targets are defined on 41 machines.

e01c9c73, seed 41, 2.22 GB/s of raw TCP, every state hash verified. [performance.md](../docs/performance.md#reconnect-storm) has the comparison and the variants. The cached runs:

| | Host 1 | Host 2 | Host 3 | How the limit was counted |
| --- | --- | --- | --- | --- |
| **Rejoin, p99** | **5.8** | **6.6** | **8.8** | Release 0.3.1 took 29.5, 44.2 and 34.3 |
| Limit | 1.7 | 1.8 | 1.8 | The host sends 186 MB to each follower at its raw rate (0.5), and the slower machines write eight copies in 1.2 to 1.3 |
| Acknowledged: half; 90%; last | 1.2; 1.8; 2.0 | 1.7; 2.3; 2.5 | 2.6; 4.4; 4.7 | Limit 0.5 |
| Files parts stored | 2.5; 2.7; 3.2 | 2.7; 2.9; 3.2 | 5.0; 5.1; 5.3 | |
| Ready | 3.6; 4.4; 5.6 | 3.8; 4.3; 5.1 | 6.2; 6.5; 7.5 | |
| Rejoined | 4.4; 5.1; 6.2 | 5.2; 5.4; 6.6 | 7.8; 8.5; 9.7 | |
| Long tail of rejoin | 1.1 | 1.2 | 1.2 | |
| Message request: typical; slowest 1% | 0.11; 0.32 | 0.15; 0.41 | 0.39; 0.68 | |
| Replicas: computing; disk, % of samples | 54.4; 5.8 | 49.3; 7.7 | 33.3; 5.9 | |
| Waiting for the acknowledgement; files parts; message; transcripts | 10.7; 11.8; 0.6; 5.2 | 13.9; 10.8; 1.5; 13.3 | 20.4; 20.2; 3.8; 8.8 | |
| Host: % of cores used; taken by the hypervisor; MB/s sent | 47; 8; 158 | 50; 13; 155 | 32; 44; 113 | |
| Why the last machine was last | It lost 48% of its cores | Disk wait, 27% | It lost 46% of its cores | |

In the first direct run, replicas computed for 18% of the time, and waited for files parts for 17% and for transcripts for 57%. It took 1.08 times its floor.

### What stands in the way now

The best run is 3.3 times its limit; the goal was 2.

1. **One host receives every upload,** through a tunnel whose single thread was 90% busy at 130 MB/s in and 400 MB/s out (f05c70da). The last acknowledgement comes at 1.7 to 2.5 s with a
   healthy host and 4.7 s with a starved one, and nothing can finish before it. Uploads spread over the three nodes are untried, and so is moving a shard off a starved host.
2. **A replica still needs 2.0 s of CPU until it is ready,** and the machines that set the p99 have half of their cores.
3. **After a host is killed, no replica gets a view** (0 of 300 in one run; 300 in the run of 648312a6), so each merges for itself.
4. **`cdg watch` uses no views,** and needs 9.7 s of CPU at the median. A few watchers needed over 130 s.

## Question after the last fixes

The slow watchers were reproduced and fixed on one machine ([the bug](bugs/checkout_rereads_transcripts.md)), but that they had the same cause was inferred. The prefault now also needs a
request to the host. Does the storm through `cdg watch` finish on the 41 machines, and is the plain storm unchanged?

bebda23b, seed 41, cached, on new machines with raw TCP of 307, 720 and 861 MB/s.

| Run | Acknowledged | Ready | Rejoin | Confirmed |
| --- | --- | --- | --- | --- |
| Host 1, which has the 307 MB/s link; state hashes verified | 4.9 | 7.4 | 9.3 | 14.9 |
| Host 3; the same | 1.9 | 7.0 | 7.8 | 10.9 |

The medians of the second run match the earlier healthy ones (ready 3.6, rejoin 4.5, 2.3 s of CPU); its tail is longer.

**The run with host 2 is void.** The script restarted the nodes without waiting for each other. One fresh node joined the previous run's two, which had the same cluster ID, and copied their
thread; those two were then reset to their initial disks. That is two rolled-back disks, which the fault model excludes. The cluster accepted no upload, so the storm never started.

**The question about `cdg watch` is not answered.** The void run used up the time limit, which ended this run 50 s after its start. 23 of 38 machines had reported, two of the four earlier
unfinished ones among them: 180 replicas, with a median of 16.3 s and at most 20.2 s. Whether the other 15 were still rejoining or were already verifying is unknown.

## Where the time goes at b3e5ee14

`mixed`, seed 6101, 300 replicas, 15M deltas, TLS. Three 8-core nodes, and 38 8-core machines with a cache each. Raw TCP from the nodes was 1,122, 1,152 and
740 MB/s. Every replica verified its files; in runs 1 to 3 also its state hash. Runs 2 and 3 reused the cluster and the caches of run 1, with new threads,
so the index worker was busy with the earlier ones. Times are seconds.

| | Run 1 | Run 2 | Run 3 | Through `cdg watch` |
| --- | --- | --- | --- | --- |
| **Rejoin, p99** | **5.5** | **4.4** | **6.4** | **19.0** |
| Ready; acknowledged, p99 | 4.8; 1.8 | 4.1; 2.2 | 4.9; 2.3 | 19.0; 2.5 |
| Limit of rejoin: the host sends 186 MB to each follower (0.3), then the slowest machine writes eight copies | 1.5 | 1.9 | 1.2 | 1.8, without its files |
| Acknowledged: half; 90%; last | 1.1; 1.6; 1.9 | 1.2; 2.0; 2.2 | 1.4; 2.2; 2.4 | 1.6; 2.4; 2.7 |
| Files parts stored | 2.2; 2.3; 3.2 | 2.4; 2.4; 2.7 | 2.5; 2.6; 3.1 | 2.7; 2.8; 3.0 |
| Ready | 3.1; 3.7; 5.1 | 3.4; 3.8; 4.2 | 3.5; 3.8; 5.1 | 14.6; 17.8; 19.3 |
| Rejoined | 4.0; 4.2; 5.8 | 4.0; 4.1; 4.8 | 4.2; 4.2; 6.5 | 14.6; 17.9; 19.3 |
| Long tail of rejoin | 1.6 | 0.7 | 2.3 | 1.4 |
| One message request: typical; slowest 1% | 0.10; 0.32 | 0.06; 0.22 | 0.10; 0.36 | 1.4; 1.9, a whole `cdg blame` |
| *Replicas until 90% had rejoined, % of samples* | | | | |
| Computing or waiting for a core; on disk | 60; 5 | 60; 4 | 54; 5 | 67; 7 |
| Sending and waiting for the acknowledgement | 9 | 15 | 17 | 6 |
| Waiting for files parts; a message; transcripts | 11; 1; 8 | 13; 0; 5 | 14; 1; 8 | 2; 8; 0, and 8 in reads |
| Their machines: % of cores in user; kernel code | 34; 30 | 33; 29 | 30; 26 | 39; 39 |
| A replica's CPU time, median; peak MiB, p99 | 2.2; 369 | 2.1; 356 | 2.0; 361 | 9.0; 522 |
| The host: % of cores idle; MB/s received; sent | 38; 47; 192 | 39; 48; 197 | 32; 47; 200 | Not recorded |
| Why the last machine was last | It lost 41% of its cores to the hypervisor | It lost 18% | It lost 50%, and waited for its disk | It lost 16% |

### Under faults and slow hardware

One run each, on the same machines, p99.

| Condition | Acknowledged | Ready | Rejoin | Other results |
| --- | --- | --- | --- | --- |
| All three nodes lose power during the uploads. Then the caches are split in two for 25 s, and one node loses power again | 4.1 | 9.2 | 17.0 | All 300 state hashes are right. A replica sent up to 41 MB. `cdg-faults record` beside it passed, with 101,690 calls and 26,932 acknowledged deltas |
| Node disks at 3,000 IOPS and 125 MiB/s, beside 125,000 deltas/s to other threads | 3.5 | 5.1 | 6.2 | Those threads' acknowledgement p99 rose from about 30 ms to 287 ms in the worst second |
| The host's link at 100 Mbit/s | 5.8 | 7.7 | 8.5 | The node gave up all of its shards about 5 s after the start |

### What follows

1. **The phases run one after another.** Uploads take until 2.2 s against a limit of 0.3, while a third of the host's cores are idle. Merging then takes 0.8 s,
   and transcripts another 0.6 to 0.9 s. Replicas wait for a third of their time, so the coordination must change.
2. **The tail is the machines that have half a core for each replica.** Only less CPU time helps them. The kernel takes nearly half of it, and the heap prefault alone 0.4 to 0.5 cores of each machine.
3. **`cdg watch`, the interface that people use, is three to four times slower,** at 9 s of CPU time. Its profile on one machine is flat: conflict listing, decompression, page faults and sorting lead, at 3 to 6% each.
4. **The index worker never caught up.** It used a full core of each node for all ten minutes after their last restart. A minute after the other threads' traffic had ended, 1,100 to 1,800 threads were pending.

`cdg-bench storm --watch` failed in two of three runs before its start: `cdg clone` on a fast machine uploads deltas, and `prepare_template` on a slow one then
refuses the count. The other machines wait at the barrier until they are stopped. Starting the machine with replica 0 about 20 s after the others avoided it.

## Question about the uploads

Uploads end at 2.2 s against a limit of 0.3, while a third of the host's cores are idle, and on loopback they take 0.5 s. What does an upload wait for on a real link, and which of the windows, piece sizes
and download budgets matter? Does the heap prefault pay by itself, and where is the kernel's time on a replica machine? The clients' start, their caches and the host's packet rate all depend on the
number of machines, so the cluster is that of the target. A temporary build logs each upload's stages on the host, and reads those limits from the environment.

[storm-upload-bound.md](storm-upload-bound.md) has the answer.

## Question about each change

The region for large buffers, the two prefaults, the preparation during the download and a follower as the caches' source all trade work or order in ways that one machine cannot show: there, first accesses
to pages are cheap, and no link is full. What does each gain by itself on the 41 machines? Temporary switches turn them off one at a time.

Their journal entries have the answers.

## Question for release 0.5

Does the storm meet its targets against release 0.4.0, with a new seed and verified state hashes, on each route, through `cdg watch` and under faults, and do other threads pay for it? The targets are
defined on 41 machines. One more generates the other threads' traffic.

dad3c6b9, seed 7202, raw TCP of 1,031, 1,098 and 1,015 MB/s, every state hash verified. [performance.md](../docs/performance.md#reconnect-storm) has the comparison and the variants. The cached runs:

| | Host 1 | Host 2 | Host 2, an extra run | Host 3 |
| --- | --- | --- | --- | --- |
| **Rejoin, p99;** release 0.4.0 | **4.2;** 6.5 | **3.6;** 4.5 | **3.7** | **4.6;** 4.2 |
| Limit: two copies at the host's raw rate (0.35), then the slowest machine's disk probe | 1.7 | 1.5 | 2.1 | 1.4 |
| Acknowledged: half; 90%; last | 1.7; 2.7; 2.8 | 0.8; 1.4; 1.7 | 1.1; 1.6; 1.8 | 1.9; 3.1; 3.2 |
| Files parts stored | 3.0; 3.1; 3.5 | 1.9; 2.1; 2.6 | 2.1; 2.4; 2.9 | 3.3; 3.4; 3.8 |
| Ready | 3.7; 3.9; 4.2 | 2.5; 3.1; 3.6 | 2.9; 3.4; 3.8 | 4.1; 4.3; 4.7 |
| Rejoined | 3.7; 3.9; 4.2 | 2.5; 3.1; 3.8 | 3.0; 3.5; 3.8 | 4.1; 4.3; 4.7 |
| Long tail of rejoin | 0.3 | 0.7 | 0.3 | 0.4 |
| From acknowledged to rejoined, p99; release 0.4.0 | 1.4; 3.7 | 2.1; 3.0 | 2.0 | 1.4; 2.7 |
| One message request: typical; slowest 1% | 0.01; 0.04 | 0.01; 0.13 | 0.01; 0.12 | 0.01; 0.02 |
| *Replicas until 90% had rejoined, % of samples* | | | | |
| Computing or waiting for a core; on disk | 59; 4 | 67; 4 | 68; 3 | 52; 5 |
| Waiting for the acknowledgement; files parts; transcripts | 14; 17; 0 | 4; 6; 0 | 4; 10; 1 | 19; 18; 0 |
| Their machines: % of cores in user; kernel code | 30; 30 | 37; 29 | 34; 31 | 27; 25 |
| A replica's CPU time, median; release 0.4.0 | 2.0; 2.1 | 1.8; 2.1 | 1.9 | 2.0; 2.1 |
| % of cores that the hypervisor took: the host; the last machine | 15; 22 | 3; 38 | 0; 27 | 40; 34 |

**Transcripts no longer take any time of their own:** the median replica has them when it is ready, where it waited 0.7 to 1.1 s. That is most of the gain. The acknowledgements are no faster.
The third pair is a loss, with a starved host in one run and not in the other. The uploads of host 1 were slow in both releases.

Six more runs are void. In five, the scripts around the benchmark failed: a port was still in use, or the machines missed or disagreed on a fixed start time. In the sixth, a power loss with release 0.4.0, the machine
that had just missed a start time did not report within 110 s. It was replaced without a diagnosis. So the first direct pair, and the second pair with a power loss, are 20 to 30 minutes apart,
and no run of release 0.4.0 with caches beside other threads is valid.

### Each change's own gain

Single runs differ by about 0.5 s, so most of these are measured on one machine, and several only by their share of a profile.

| Change | Gain | Entry |
| --- | --- | --- |
| A follower supplies the caches during the uploads | Median rejoin 3.9 to 3.7 and 3.9 to 3.5 s in two pairs, with no gain at p99. Both used a lagging follower; the final choice of the follower was not measured alone | [storm-overlap.md](storm-overlap.md) |
| Followers send files parts during the uploads, without caches | Ready 9.8 to 9.1 s, one run | The same |
| The heap prefault | Median ready 4.0 to 3.7 s, with the earlier allocator. It stays | [replica-kernel-time.md](replica-kernel-time.md) |
| One region for large buffers | 30 MiB, and no time | The same |
| Preparing the history's small files in idle time | 0.14 s after the last files part, for 18 MiB | [storm-read.md](storm-read.md) |
| Listing conflicted paths stops early | 1.45 s of a watcher's CPU time | [storm-conflicts-and-layers.md](storm-conflicts-and-layers.md) |
| The watcher's checkout | About 1.7 s less CPU time, and 1.1 s in `cdg blame`. Indexing its messages, 1.5 s more, now follows the files and is not removed | [storm-watcher.md](storm-watcher.md) |

### Costs

Three alternating runs on an idle 32-core machine, release 0.4.0 against dad3c6b9.

| Measure | Before | After |
| --- | --- | --- |
| Nodes' CPU time for a fleet upload at 104,000 a second, µs, in two sets | 113, 112, 113; 118, 117, 117 | 105, 113, 112; 117, 117, 118 |
| Its acknowledgement p99, ms | 23, 34, 32; 24, 22, 23 | 49, 24, 33; 22, 25, 25 |
| Merging 2M deltas on one thread; on 32, ms | 104, 115, 103; 48, 53, 53 | 110, 99, 100; 52, 46, 50 |
| Edit hook, ms | 12.6, 13.6, 13.5 | 13.6, 11.7, 13.8 |
| `cdg show` of 5 MB, ms | 93, 90, 96 | 104, 104, 109 |
| `cdg status` after a line of 5 MB, ms | 502, 504, 492 | 556, 505, 537 |

The last two are slower in every run, for a reason that was not found. In the storm, the merge that confirms a head view ends at 7.6 to 8.7 s instead of 5.6 to 8.4, because it now waits for the other replicas.
Unequal backlogs gain only at the median: 3.7 s against 4.6, and 7.0 against 6.8 at p99, in one run each.

### What stands in the way of twice the limit

The three paired runs take 2.4, 2.4 and 3.3 times their limit.

1. **The uploads end at 1.5 to 3.2 s.** The host's tunnel carries 440 MB/s in both directions together, and less when the hypervisor takes its cores. Even with one copy instead of two they took 1.5 s
   ([storm-upload-bound.md](storm-upload-bound.md)). The limit counts 0.35 s for them.
2. **A replica needs 1.8 to 2.0 s of CPU time,** nearly half of it in the kernel, and 0.6 to 0.7 s must follow the last files part. The last machines lose 22 to 38% of their cores, and need twice as long for that.
   The profile is flat. Much less work needs a replica that reads without the whole history, which is a new format.
3. **Without caches, ready takes 2 to 3 times its floor.** The host sends almost no downloads during the uploads, and the read follows the last byte. In the third pair the files parts ended at 5.6 s against a floor of 3.4.
4. **A watcher needs 5.4 to 5.7 s of CPU time,** half of it in the kernel. In one run, the last four machines lost 37 to 48% of their cores and had no idle ones. Their first watchers rejoined long before their last,
   which probably shared the cores with the others' indexing; that was not measured.
