# Head views: merging once for many replicas

## Problem

In the `mixed` storm each of 300 replicas spent about 4 s of its one core before it was ready, and most of that repeated one merge.
[Earlier work](storm-merge-cost.md) had left the merge with a flat profile. A prototype had compared what the nodes could ship:

| Shipped | Extra MB | Engine CPU of a replica, ms |
| --- | --- | --- |
| Nothing | 0 | 1,650 |
| Whole snapshots | 74 | 630 |
| Their structure, with text from the chunks | 27 | 830 |
| The visible spans of the head | 1.9 | 510 |

[head-views.md](../docs/internals/head-views.md) describes the result.

## Decisions

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Where a view finds its text | In the weave's queue of unmerged runs, and in its snapshot | The prototype's own tables. They read faster (510 ms), but the confirming merge would decode and hold all text again, and a missing view would waste them. Not built |
| How a span names characters | By actor, and index among that actor's insertions into the file | By insertion in log order: a replica has its own backlog first, and joins runs differently. The address costs 2.05 MB against 1.9 |
| Which files | Those with 256 splices: 200 of 16,200 | All. The others have one writer, and their time is decoding, which a view does not save |
| How a merger gets the log | From its node's storage | As a client, like the viewer's worker. It would queue behind the 300 downloads that it is meant to precede. Not built |
| Which version | The head, and on request the version that a replica reads | Only the head. While the thread grows, two nodes never have the same head, and every large file has concurrent splices beyond any earlier view |
| Waiting for a view | At first never; now for about the time of the own merge ([below](#making-views-arrive-in-time)) | |
| Where the confirming merge runs | In steps on the replica's thread | On another thread with a second document: it repeats the index and the decoding, and doubles the memory. Not built |
| Working directories | No views | Files on disk outlive a crash, and the next scan would publish a wrong view as the user's edit. A checkout also merges every concurrent file at once, to list conflicts, so it would end no sooner |

## Measurements

**One core, from memory.** A throwaway harness ingests the storm's files parts into stored snapshots, reads all text and provenance, and edits. CPU ms of single
runs on a machine with a load of 85 to 120, which varies them by 20%; compare within a row. Memory is the peak's growth.

| Change | Without | With |
| --- | --- | --- |
| The view, until the edit is read back | 1,849; 133 MiB | 962; 121 MiB |
| The same, until the own merge has confirmed it | 1,849 | 1,965; 168 MiB |
| Not resolving runs during the download while a view is expected: until the edit; until confirmed | 2,047; 2,514; 275 MiB | 1,250; 2,470 (a slower moment); 194 MiB |
| Confirming the largest file first, not last | 179 MiB | 168 MiB |

Of the 820 ms in a profile of the first row, the view's decoding and reading are about 150. The rest is the index (200), zstd (110), and queueing and reading 16,000 small files.

**The merger**, on 8 threads of that machine: 2.2 CPU s for the whole log at once, of which the last build takes 0.41 s on its busiest thread. In four rounds that each resolve their
runs it takes 2.6 CPU s, and the last build 0.10 s on that thread. A second key with the same files takes 15 ms. It peaks at 420 to 535 MiB.

**An idle 32-core machine**, 22e4a074 with `head_view_min_deltas` 0 and with the default, three alternating runs, without LTO. The mergers start cold, with the replicas,
so the view arrives during the read. `cdg-bench storm --profile mixed`, median replica:

| Case | Measure | Without | With |
| --- | --- | --- | --- |
| `--processes 1 --empty-stores`: 20M deltas | Ready, s | 1.71, 1.62, 1.54 | **1.06, 0.93, 0.97** |
| | Confirmed, s | | 2.31, 1.91, 1.73 |
| | CPU until ready; until confirmed, s | 2.0, 1.9, 1.8 | 1.45, 1.24, 1.26; 2.7, 2.2, 2.0 |
| `--processes 17 --rpc` | Ready, s | 3.15, 3.40, 3.04 | 2.83, 2.53, 2.49 |
| | Confirmed, s | | 3.77, 3.69, 3.56 |
| | Peak MiB | 311, 303, 305 | 279, 280, 276 |

So an empty store meets 1 s in two runs of three, on loopback and with a second core for its sync thread. It does not on one core: that needs 1.25 s of CPU.

**`typing` gains less.** Its view has 1.17M spans in 2.6 MB. With 8 replicas on one core of the loaded machine, one run each, CPU until ready fell from 0.80 to 0.51 s, but
rose to 1.06 s until confirmed, and the peak from 196 to 224 MiB. So views cost a third more CPU in all there, which counts against them where replicas share cores.
That run needed the mergers at `nice` 0: at `nice` 10, under a load of 110, no view arrived in time.

With `--processes 8 --arrival-s 16` on the loaded machine, six replicas read through a view, and every observation was right.

**Full size**, ad630490, before requested versions and the later rows above, on noisier machines than the runs without views. Seconds at p50 and p99:

| Route | Replicas with a view | CPU until ready | Ready | Confirmed | Peak MiB |
| --- | --- | --- | --- | --- | --- |
| Caches, without views (b5f05670, two runs) | | 3.6, 4.4; 3.4, 4.4 | 4.7, 5.7; 4.1, 5.3 | | 382; 391 |
| Caches, uploads until 4 s | 63 | 3.4, 4.4 | 6.0, 6.8 | 5.9, 7.8 | 417 |
| Caches, uploads until 2.8 s | 300 | 2.6, 3.6 | 4.1, 6.9 | 5.1, 9.1 | 400 |
| Direct, without views (b5f05670) | | 3.6, 4.6 | 7.6, 7.9 | | 412 |
| Direct | 300 | 2.4, 3.1 | 6.6, 8.4 | 7.7, 9.6 | 390 |
| Caches, unequal backlogs, the last upload at 9.4 s | 187 | 3.5, 5.9 | 11.0, 15.0 | 12.2, 15.3 | 389 |

At 0afac22a, four cached runs needed 2.3 s of CPU until ready at p50, were ready in 6.3 to 7.6 s at p99, and confirmed in 8.1 to 9.6.

Views took about 1 s of CPU from the median replica's path to ready, and left the p99 to the machines that lose a third of their cores to the hypervisor.
**Ready in 3 s, confirmation in 7 s at p99, and 300 MiB were all missed in those runs.** [storm-time.md](storm-time.md) has the later ones.

## Wrong guesses

- I expected early views to be harmless, and built one after a pause of 0.5 s in the uploads and at least every 4 s. The two runs with long upload phases are those in which
  views came late. An early build packs every weave, which the next upload expands again, and it cannot be interrupted. That is the likely cause; it was not isolated. The
  merger now waits for every announced backlog, because a replica that reads earlier requests its own version.
- I expected resolving during the download to be free, because it runs only while the replica waits. It touches 80 MiB more, and on a machine whose cores are all busy it delays the download.
- For the same reason the confirming merge delayed rejoin: the median replica used 0.8 s of CPU between ready and the last transcript, against 0.2 to 0.3 without views. It now waits for transcripts that will arrive within
  2.5 s, which makes the confirmation later. Neither this nor the first change was measured by itself.

## Making views arrive in time

In three of six full-size runs the view missed most replicas, and on one machine with `typing` it made the storm slower ([storm-time.md](storm-time.md)).

**The cause was one follower.** I first blamed `nice` 10, but the followers were 60 to 75% idle. Their timelines showed one merger finishing about 0.5 s after the last upload, and the other
1.7 to 4.1 s after it: a commit needs only one follower, and the other's log was that far behind. The view needed both.

| Question | Chosen | Rejected, and why |
| --- | --- | --- |
| Which nodes merge (fb4fa31f) | All three; a replica asks them concurrently and takes any two that agree. The host and one follower always have the committed log | Starting the host's merger only once a follower lags: from a cold start it needs about 4 CPU s there, and a lag can begin late. Not built |
| Priority | `nice` 10 only on the host; three quarters of the cores | `nice` 10 everywhere starves the mergers on a machine that they share with replicas |
| A view that is still missing at the large files | Wait for 3 µs an unmerged edit, at most 3 s. The core stores transcripts meanwhile | Never waiting: the replica had skipped its preparation, so it paid more than without views |
| The 10 s until a forced confirmation | From the end of the read | From the refresh before it, which a starved read can outlast |
| When the confirmation runs (f05c70da) | For 6 s it waits for transcripts, and pauses after a step that got under half a core | Running whenever transcripts arrive at under 20 MB/s (fb4fa31f). It used their stalls, but a step takes up to 0.5 s, and the median replica still spent 0.5 to 1.1 s of CPU between ready and rejoin, where storing needs 0.4 |
| Other branches | A merger queues only the runs of `main` and of requested versions. A replica does not prepare a file whose last read left runs out, and merges those after 256 reads, not 32 | Merging all runs. With arrivals over a minute, 300 replicas type on 300 branches of one file, and each merge switches it between all those versions. No view was in time after 34 s, and a replica used up to 13 s of CPU |

The first four landed together, and were not measured apart. At 648312a6 **the view reached all 300 replicas in each of seven full-size runs**, one with a killed host and one with a paused
follower. All three mergers had it within 0.35 s of the last acknowledgement in the two runs that I examined. The median replica was ready 1.0 to 1.3 s after its files parts in the healthy cached runs,
against about 2 to 2.5 s in the earlier runs without a view, on other machines.

**Views now pay, and stay.** Full size, cached, f05c70da, with 2.53 GB/s of raw TCP. Each pair has the same host. Seconds at p99:

| Host | Ready: without; with | Rejoin | Confirmed, with | Median CPU until rejoin | Acknowledged |
| --- | --- | --- | --- | --- | --- |
| 1 | 7.7; 4.8 | 7.7; 5.3 | 7.6 | 3.1; 2.2 | 1.9; 2.0 |
| 2 | 8.3; 5.3 | 9.9; 5.3 | 8.5 | 3.2; 2.1 | 4.5; 1.6 |
| 3, profiled in the run with views | 7.1; 5.0 | 7.1; 6.6 | 10.3 | 3.0; 2.2 | 1.6; 1.7 |

The second run without views had slow uploads, which explain about 2.5 s of its difference. The targets of 3, 5 and 7 s are still missed: the median replica has its files parts at 2.2 to 2.5 s and is ready
1 s later, and the slowest machines need 2 to 2.5 s for that.

The change for other branches was not measured at full size. With 26 replicas that arrived over 13 s, one run each on an overloaded machine, the median CPU until ready fell from 0.75 to 0.52 s, but the builds differed
in other commits too, and the last replica was ready later (7.2 s against 3.0). That shows neither a gain nor a loss.

**`typing` on one 32-core machine**, 4ecb8fc5 without LTO, alternating. The machine was not quiet: its cores waited for the hypervisor for the times in the last row.

| | Without views | With |
| --- | --- | --- |
| Rejoin, p99, s | 25.5, 25.3, 14.1 | 25.1, 16.4, 17.8 |
| Rejoin, median | 21.1, 22.2, 12.2 | 17.7, 12.1, 13.9 |
| Median CPU until ready; until confirmed | 1.83, 1.18, 0.93 | 1.07, 0.79, 0.76; 1.82, 1.50, 1.36 |
| Median peak MiB | 153, 151, 156 | 200, 205, 203 |
| Waiting for the hypervisor, core-seconds | 376, 653, 17 | 694, 150, 111 |

Every replica had the view, and views now save CPU until ready, where they had added 0.7 s. The wall times show no difference that the noise does not cover. The quietest run was without views and the
fastest, and with views the last replicas shared the cores with the confirmations of the first. That is why the confirmation now pauses; the pause was not measured. Views still cost 50 MiB and about 45% more CPU in all here.

## What stands in the way

- A replica still indexes and decodes all 15M deltas before it reads: about 0.65 s here, and more than twice that on the storm's machines. The files parts arrive 2.5 to 2.9 s after the start.
- A start from an empty store cannot skip much by shipping text: the head has 112 MB, of about 125 MB that were ever inserted. Only reading single files on demand, without the history, would be much faster.
  That needs a store that may hold a delta without its dependencies.
- Queued runs and decoded views stay in memory until the merge: 48 bytes a run and 20 a span, about 35 MiB together.
- The merger keeps the decoded chunks of small files, in case they grow, and copies text that it never reads. That is about a third of its memory, by the sizes of the columns.
- A step of the confirmation merges one whole file. The largest has 23% of the view, and a request waits behind it.
- A merger builds one version at a time, and each needs a merge of the largest file on one thread. Replicas that arrive faster than that wait, and then merge by themselves.

## Independent check of the three mergers and the wait

A model that did not write these changes tested them with real processes, on a thread of 2M deltas.

**A short-lived process lost its report of a wrong view.** The confirmation ran when the replica was dropped, but the report had its own thread, which the exit ended.
Dropping the replica now waits for it.

| Check | Result |
| --- | --- |
| Mergers paused or killed, or all nodes paused, before a read of all files | The right text in 0.6 to 0.7 s, against 0.3 s without mergers. An edit did not wait |
| The confirmation on a core with four busy processes, three runs | It ended after 3.5 to 4.3 s, against 1 s |
| 15 runs of 30 message reads through a slow cache: no fault, the cache killed or paused, the host killed, a redaction | Every text was right; the slowest read took 1.6 s |
| The mocks of lying nodes list only two mergers | Accepted: that forces the comparison which those tests assert. A new test has one lying node among three |
| The two cache tests run on one node, without retries | Accepted: the bounds are equal and one attempt must meet them. The cause of their one failure is still a guess, and two caches behind relays have no process test |
