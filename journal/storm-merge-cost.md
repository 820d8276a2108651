# What a storm's merge costs one replica

**Problem.** After [bulk-layers.md](bulk-layers.md), a `typing` replica took 2.8 s of CPU on a shared VM, where `cdg-bench merge` took
1.0 s. The difference had four causes. A storm resolves against 2.2M pieces at 300 versions, not against plain text (0.4 s). It also reads
provenance. The first touch of a page that the hypervisor has not backed costs up to 3.4 ms a MiB (0.7 s). And a busy sibling hyperthread
slows everything by about 1.4x.

**Method.** A harness merges the storm's chunks into stored snapshots on one core, with a simulated download. *Tail* is the CPU time after
the last chunk. The machine had a load of 50 to 150, so small changes were judged by instruction counts from cachegrind.

## Result

Idle 32-core VM, three alternating runs of 4b61803 and 2909940, CPU time in ms.

| Case | Before | After | MiB before; after |
| --- | --- | --- | --- |
| `merge` | 973, 927, 996 | 730, 630, 703 | 260; 209 |
| `merge --rounds 10 --nesting-rate 0.3` | 1,134, 1,082, 1,240 | 869, 758, 862 | 252; 199 |
| `merge --rounds 10 --pull-rate 1 --upstream-size 30` | 2,167, 1,795, 1,939 | 1,763, 1,752, 1,908 | 316; 342 |
| `merge --rejoin`, the tail | 1,293, 919, 947 | 738, 669, 761 | |
| `storm --profile typing --processes 1`, to ready | 1,830, 1,400, 1,720 | 1,230, 1,240, 1,300 | 318; 259 |
| The same with `--rpc` | 1,510, 1,440, 1,710 | 1,110, 1,160, 1,350 | 364; 266 |

**A tail of 0.3 s and a peak of 200 MiB are still missed.** Forks that pull gained least, so they now take 2.6 times as long as plain ones.

## Each change's own gain

Single runs on the loaded machine. Times are those of the affected functions in a profile.

| Change | Before | After |
| --- | --- | --- |
| Later deletions are ranges beside the rows, and rows go straight into columns (fadb5b5) | 620 ms | 235 ms |
| A radix sort of points (fadb5b5), then with the offset as its own digit | 62 ms; 378M instructions | 42 ms; 235M |
| A layer needs 8 branches, not 3 (fadb5b5): all snapshots of the deep thread; an old version without them | 1,190 ms; 920 ms | 470 ms; 450 ms |
| Prepared patches are bit-packed, and consumed chunks are freed (fff90a6): heap before the tail | 187 MiB | 115 MiB, for 60 ms |
| The largest file merges first, and packed leaves have no buffer (fff90a6), measured with the previous row: peak | 337 MiB | 233 MiB |
| Gap buffers in the composer (fff90a6) | 500 ms | 350 ms, within the noise: 62% of recorded edits are jumps |
| Causes come from a table of the file's records (24e7125): spans and text of `mixed` | 158 ms | 92 ms |
| A search over the file's stretches replaces a scan of the thread's graph: 150,000 saves of fifty live writers | 8.7 to 10.6 s | 2.6 s, with reused zstd contexts |
| One list for the pieces of all patches | 229 MiB | 250 MiB on `typing`. It saves `mixed` 100,000 allocations; its time was not isolated |

The planner's old threshold was the whole regression of a start from an empty store. The deep thread's 20 concurrent actors made many
narrow layers, and each one built views, packed the tree and expanded it again.

## Roofline of `typing`

| Phase | Items | Instructions | Mispredictions | Estimated bound |
| --- | --- | --- | --- | --- |
| Decompress | 54 MB | 0.3G | 1M | 30 ms |
| Compose | 5.0M edits | 1.9G | 22M | 150 ms |
| Expand, select and resolve | 2.2M pieces, 3.2M changes | 1.5G | 8M | 90 ms |
| Sort, write and pack | 8.6M rows, 2.4M deletions | 2.0G | 5M | 100 ms |
| Read text and provenance | 3.0M spans | 1.0G | 2M | 50 ms |
| First touch | 250 MiB | | | 50 to 850 ms, by host |

The first two overlap the download. The bounds assume 2.7 GHz, 6 ns a misprediction and about 40 instructions an item. So even a perfect
tail that writes every row needs 0.24 s, and the present one is three times that, with a flat profile.

## What failed

- **Resolving long segments during the download**, again. The tail went from 1.1 to 1.5 s to 1.1 s, while preparing went from 0.7 to 1.7 s
  and the peak from 231 to 295 MiB. A replica then has no idle time left.
- **Vectorizing the rows of patches.** The compiler unrolled eight lanes into scalar code, 500M instructions worse. Explicit SSE2 saved 60M
  of 1,420M: most of the writer's work is the tree's pieces and their deletions, not the 4.8M rows of patches.
- **Composer nodes with packed words** saved 2% of the composer's instructions.
- **Shared 248 KiB buffers for new blocks**, so that the allocator could reuse the freed lists of a large merge. The peak did not move.
- **Dividing layers at 2 descendants instead of 8** takes a fifth off forks that pull, but `mixed` prepared half as long again, in 27 MiB more.
- **No planner setting helps the slowest shapes.** 30,000 actors of 33 deltas that keep merging each other took 2.2 to 2.5 s and now take
  1.1 to 1.7 s, which is still 13 times the plain forks or more. Their time is selecting versions.

Not built: reading the head from a layer before its blocks are written. By the instruction counts it saves 30% of the tail. It keeps the
expanded tree and the layer of every file in memory, about 350 MiB, and it is a second implementation of reads and edits.
