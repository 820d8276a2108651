# One admission controller and one download scheduler

## Problem

A storm passed three upload gates, each with its own code: a rate limiter for offers, 24 slots for large chunks, and a window in the
server that detected commits by inspecting outgoing frames. Five fractions of the write limit defined "busy": 1/8, 1/12, 1/40, 1/64 and
1/256. The server's window and its download pacer were outside the simulator, and the node thread set the host's quota twice in each
turn, the second time only to read its usage.

## Method

`measure_large_storms` in `cdg-sim` runs real nodes and clients in virtual time, on links of 700 MB/s with a round trip of 2 ms. A link is
one queue, and each connection has a congestion window. CPU time is not modelled, except that a client takes 100 ms to encode a large backlog.
*Live* is the slowest acknowledgement of another thread in the storm's shard. Figures are milliseconds for the slowest replica, one for each seed.

| Workload | Replicas | Backlog of each |
| --- | --- | --- |
| Mixed | 300; 48 with downloads to the end | 50,000 deltas, 605 kB |
| Typing | 300; 120 with downloads to the end | 65,000 deltas, 49 kB |
| Imports | 60 | 6 MB |

## Result

*Before* has the offer rate, the slots and the download pacer. It lacks the server's window, which the simulator cannot run, so its live
figures are worse, and its acknowledgements earlier, than the product's were.

| Workload | Figure | Before | After |
| --- | --- | --- | --- |
| Mixed, 300 | Acknowledged; live | 908, 850; 109, 99 | 1,017, 977, 955; 76, 61, 55 |
| Mixed, 48 | Ready; rejoined | 329, 322; 1,061, 1,057 | 255, 253, 256; 983, 987, 980 |
| Typing, 300 | Acknowledged; live | 476, 481; 20, 21 | 104, 101, 108; 14, 14, 13 |
| Typing, 120 | Rejoined | 372, 366 | 370, 370, 371 |
| Imports | Acknowledged; live | 1,173, 1,173; 156, 160 | 1,196, 1,199, 1,201; 21, 22, 21 |

`cdg-bench storm` could not tell the two builds apart, and could not have shown a difference under about 2x: it ran in the development profile
on one 32-core machine with a load average of 70 to 170. These are p99 seconds of two sets of four alternating runs.

| Storm | Figure | Before | After |
| --- | --- | --- | --- |
| `mixed`, 30 replicas | Acknowledged | 1.2, 1.7, 3.1, 2.0; 1.9, 2.4, 3.5, 3.2 | 2.1, 2.4, 1.9, 1.9; 2.2, 3.1, 2.6, 2.8 |
| | Rejoin | 2.0, 3.6, 5.8, 6.1; 3.5, 4.3, 5.8, 5.2 | 3.6, 5.9, 3.9, 6.9; 3.7, 5.1, 4.6, 4.3 |
| `typing`, 45 replicas | Acknowledged | 0.42, 0.65, 0.34, 0.37; 0.38, 0.57, 0.33, 0.44 | 0.25, 0.58, 0.45, 0.34; 0.36, 0.34, 0.63, 0.40 |
| | Rejoin | 4.4, 3.3, 1.9, 2.5; 3.1, 3.5, 2.6, 3.3 | 2.2, 3.5, 4.2, 2.5; 3.4, 2.8, 2.7, 2.5 |

## What each control gains

These runs used the first design below, with one control switched off. With all of them, the mixed storm was acknowledged in 1,044 to
1,081, with live at 50 to 63, and 48 replicas were ready in 320 to 324 and rejoined in 1,048 to 1,073.

| Without | Mixed, 300: acknowledged; live | Elsewhere | Decision |
| --- | --- | --- | --- |
| The windows for offers and transfers | 719, 789; 136, 135 | 247 and 154 refusals | Keep |
| The window for offers only | 930, 941; 56, 56 | Typing: no change | Keep, apart from transfers; see below |
| The commit window | 1,021, 984; 146, 134 | | Keep |
| The link window | 1,756, 1,734; 446, 382 | Typing, 120: live 50 instead of 20 | Keep |
| The limit on a busy node's downloads | 1,059, 1,164; 46, 131 | 48 rejoin in 1,005, 1,014 | Keep |
| The shared 48 MiB of credit | 1,057, 1,056; 52, 62 | 48 rejoin in 1,129, 1,103 | Keep |
| The hold of transcripts | No change | 48 are ready in 328, 336, and rejoin in 938, 948 | Doubtful: it costs more than it gains at this size. Not measured at full size |

The simulator shows no gain from pacing offers. It stays because [real machines did](storm-pacing.md): live p99 was 64 to 110 ms without it
and 51 to 59 with it. Its window passes at least the former 42M deltas a second, and more when clients answer promptly. That it keeps the
gain on real machines has not been measured.

## Designs

| Design | Result |
| --- | --- |
| One window for offers and transfers, with an offered delta counted as 4 bytes | Offers held the window while their clients encoded, and announcements queued behind them: 120 ms later acknowledgements. Not committed |
| An announced chunk counts as 512 KiB | 39 to 44 refusals of imports, whose clients each send 2 MiB at once. With 1 MiB there were none |
| A transfer window of 32 MiB | Live 98, 68, and 2 to 23 refusals of imports |
| The node stays busy for 100 ms after a backlog | Typing uploads end in 55 ms, so the host's link idled: 120 replicas rejoined in 420 |
| **Three windows of one type; busy while a backlog lasts or uploads wait** | The table above |

The link window belongs to the node and not to the host, because several hosts could share one link. The host's scheduler gets its budget
as an argument. The store's download lease and the client's buffer stay: they bound the client's work and memory, not the node's link.

## Wrong guesses

- One window of 4 MiB would serve all stages. By calculation it admits seven large uploads at a time, each still in TCP's slow start.
- The shared credit would be redundant beside the link window.

## Bugs that it found

Probes changed the simulator's random draws, and the test of slow links then met a
[download that never finished](bugs/restarted_download_saves_no_pieces.md). Further seeds found [another](bugs/blob_piece_exceeds_connection.md).
