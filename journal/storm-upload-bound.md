# What the storm's uploads wait for

**Problem.** 300 uploads of 620 kB are acknowledged after 2.1 s (p99). The limit was counted as 0.3 s, from the host's raw sending rate, and a third of the host's cores looked idle. The target is 1 s.

**Method.** A temporary build logged each upload's stages on the host, each replication write, and the admission windows every 10 ms. It read the limits below from the environment.
41 machines, cached, seed 7101, the same host in every run, without LTO. The host lost 1 to 8% of its cores to the hypervisor. Each row is one run, and equal settings gave 2.13 to 2.15 s in three runs.

## One upload

Seconds, with the default settings.

| Stage | Half | 90% | What it waits for |
| --- | --- | --- | --- |
| Start until the offer | 0.09 | 0.18 | About 1,500 TLS handshakes |
| Until the announcement | 0.30 | 0.45 | The client compresses its backlog, on cores that the heap prefault also uses |
| Until the grant | 0.45 | 1.14 | The transfer window, which has waiters from 0.2 to 1.7 s |
| Until the last piece | 0.13 | 0.20 | The link |
| Until the pieces are committed | 0.09 | 0.16 | The replication connections. A log sync takes 2 to 15 ms |
| Validation | 0.04 | 0.13 | A worker, or a follower's copy |
| Until the entry is committed | 0.08 | 0.15 | The replication connections again |

The host takes 110 MB/s throughout. Its tunnel, which is one thread, is then 80 to 100% busy, with 110 MB/s in and 310 out: two copies and about 80 MB/s of downloads. During the uploads themselves
15 to 25% of the host's cores are idle, and its merger takes 1.3 more at a low priority. The idle third was an average that included the time after them.

## Options

| Change from the default | Acknowledged: half; p99 | Observation |
| --- | --- | --- |
| None | 1.27; 2.15 | |
| Pieces of 256 KiB from the start, and almost no downloads | 1.27; 1.93 | Still 110 MB/s. The 6 MiB window and its 50 ms timeout allow 120 |
| That, with windows of 16 and 12 MB | 1.38; 1.81 | 330 MB/s arrive at first, and replication falls to 100. The sum stays at 430 to 450 MB/s, and 60 MB wait in memory |
| That, with windows of 12 and 8 MB, and the host validates nearly all | 1.33; 1.77 | The best run with two copies. Its files parts arrive 0.4 s later than by default |
| Windows of 9 and 8 MB, large pieces, CUBIC between nodes, the host validates, no prefault | 1.35; 2.16 | With downloads, larger windows only lengthen the queue |
| Windows of 9 and 6 MB, the host validates | 1.45; 2.17 | The same |
| Pieces from 64 KiB, the host validates, no prefault, small pages | 1.11; 1.95 | The first uploads start 0.1 s earlier. No fewer packets |
| **One copy:** a follower is paused, almost no downloads, windows of 12 and 8 MB | 1.14; 1.53 | The tunnel is still 60 to 90% busy, at 165 MB/s in and 180 out |

## Decision

No window, piece size or congestion control changes. Larger windows gain only without downloads, delay the typical upload, and lengthen the queue in which other threads' edits wait.

**Spreading the uploads over the nodes was not built.** Every node must still receive all 186 MB, and would send 124 MB instead of the host's 372. The last row measures nearly that load, 186 in and 186 out: it gains 0.24 s,
and stays 0.5 s above the target. It needs a new peer message, and so the round's one new format, and a log that names bytes which a new host may lack. Sending to one follower first gains as much without a format,
but leaves the third copy up to 186 MB behind. A crash of the host would then stop all commits until it has caught up.

What remains is to take the downloads off the host's link, and to keep the prefault off the cores until the backlog is compressed.

## What stands in the way

The limit of 0.3 s counts only sending, at the rate of 60 kB packets in one direction. With both directions the tunnel carries 430 to 450 MB/s, so the 558 MB of two copies take 1.25 s. The first uploads arrive after 0.2 s, and
the last one needs 0.15 s more. That is 1.6 s on these machines. On others, where one follower replicated at only 50 to 75 MB/s, the host sent
little more than one copy during the uploads, and they ended at 1.25 to 1.7 s.

## Wrong guesses

- The rate equalled the transfer window divided by its timeout, so I expected a larger window to raise it. It moved the queue to the replication connections.
- A new connection sends a backlog in about 15 growing pieces, and I expected those to explain the packet rate. Larger ones left it at 12,000 a second.
