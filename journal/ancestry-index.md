# Ancestry: chain labels or interval sets

**Problem.** Merging asks "is this delta in that version?" and "which deltas differ between these versions?" for every run. A walk
over 5M deltas cannot answer either, and a version vector for each merge point is 12 kB with 3,000 actors.

**Options.** Interval sets store a version's ancestors as ranges of arrival indexes. Chain labels store a prefix length for each
actor, in a radix tree that shares subtrees between versions. Both were run on the same histories, with 500,000 random queries whose
answers were compared. One run on a loaded 32-core machine; the byte counts are exact.

| History | Labels: build, query, memory | Intervals: build, query, memory |
| --- | --- | --- |
| Deep thread, 3,000 actors | 8 ms, 54 ns, 1.3 MB | 3.5 ms, 32 ns, 0.14 MB |
| 50 live writers, 100,000 runs with 50 parents | 624 ms, 802 ns, 55 MB | 485 ms, 811 ns, 4.8 MB |
| 5,000 abandoned forks between 5,000 kept ones | 7 ms, 220 ns, 3.1 MB | 220 ms, 2,414 ns, 200 MB |
| 2 unmerged branches synced live, 20,000 runs | 0.3 ms, 21 ns, under 1 kB | 752 ms, 3,414 ns, 801 MB |

**Decision.** Labels. Intervals are ten times smaller when everything merges, and quadratic when arrival order interleaves
histories that do not. The last row is an ordinary subagent beside its parent. The interval version is in fa829fa and was removed
in b3cf45d.

**What it costs.** Many live writers pay about 550 B a merge. Joining 20 parents was 35% of opening the deep thread. Skipping the
slots on which all parents agree did not change that measurably; persisting the index did ([opening-a-store.md](opening-a-store.md)).

Two live writers now pay nothing for labels, and runs with equal parents share one ([short-runs.md](short-runs.md)).

**Replay order.** Sorting by causal depth was the first plan, since it needs no edges. It interleaves two long branches that each
contain merges, and then every run switches branch. The graph therefore keeps the edges between segments for a depth-first order.
This was reasoned, not measured.

## Ten times the history

The target is a p99 at 30,000 actors of at most twice that at 3,000. A query executes about the same instructions at both sizes, so
the ratio measures cache misses: each segment has its own label root, and those no longer fit in the 1 MiB L2 cache.

The second design (fe37d8c, 849e97a) keeps 16 bytes for each actor: how many earlier actors its first delta wholly descends from, and
how many actors existed at its last delta. That answers every pair that did not work at about the same time. Abandoned and resumed
actors are marked, and use labels.

| Design, idle VM, three alternating runs | p99 at 1x, ns | p99 at 10x, ns | Ratio |
| --- | --- | --- | --- |
| Labels | 131, 110, 220 | 401, 562, 581 | 3.1, 5.1, 2.6 |
| Bounds, then labels (chosen) | 80, 101, 101 | 180, 271, 261 | 2.3, 2.7, 2.6 |

Both sizes got faster, so **the ratio is still missed**. At 10x the map from random actor IDs to numbers alone has 1.1 MB, and the
bounds 0.5 MB, so a query goes to the L3 cache where at 1x it does not. The times include reading the clock.

**Wrong guess.** The first version advanced an actor's bound by at most 16 actors. With 20 concurrent actors it fell further behind at
each step, and gained nothing at p99.
