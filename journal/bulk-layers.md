# One bulk merge for any graph

**Problem.** At c05614e a file had five ways to take an edit: in the tree, transformed past another writer, on snapshot blocks, in a
bulk merge, and in a read-only [overlay](overlay.md). The two fast ones took only forks that never pull and never nest. Forks that
pull upstream cost 24 to 30 times as much, and nested forks 14 to 18 times. After an overlay, an edit merged the file again.

**Method.** CPU time on one core of a 32-core machine at a load of 70 to 200, where repeated runs differ by 2x. Merge figures are the
best of 2 to 4 runs. Storm figures are single runs of `cdg-bench storm --processes 1`.

## Options

| Design | Outcome |
| --- | --- |
| Merge everything in place | That was the slow path. Each merged fork splits the text that the next one selects. |
| Keep the overlay, and add cases for pulls and nesting | Not built. Each shape needs its own case, and the result is not editable. |
| A persistent view for each segment | Not built. It copies a path for each edit, and storms have millions. |
| **Layers: resolve against the unchanged tree and the segment's own ancestors** (cae605c) | Chosen |
| Layers that are read before they are written to blocks | Not built. It is a second implementation of every read, to save about a third of the tail. |

The overlay was removed in 07851c2; transformation, edits on blocks and the earlier bulk merge in cae605c. A bulk merge now writes the
blocks of the snapshot, and a block is a leaf of the tree, so there is no tree to build before an edit and no second encoding for a
snapshot.

## Result

| 15M `typing` deltas, from bytes to an editable state | Time | Relative |
| --- | --- | --- |
| Plain forks | 1.07 s | 1 |
| Forks that pull upstream 10 times | 1.65 s | 1.5 |
| Nested forks | 1.33 s | 1.2 |

`cdg-bench shapes` tried 14 shapes of 100 forks with 10,000 deltas each, and all equalled the model. Those with up to 30 rounds took
0.08 to 0.28 s. The slowest took 2.9 s: 30,000 actors of 33 deltas, in which every fork merges another in every round.

| One storm replica, to ready | CPU | Peak |
| --- | --- | --- |
| `mixed` (305aa43) | 4.5 s | 323 MiB |
| `keystroke` (305aa43) | 2.7 s | 322 MiB |
| `typing` (305aa43) | 3.0 s | 316 MiB |
| `typing` with the overlay, not editable (c05614e) | 0.8 s | |

## Each change's own gain

| Change | Before | After |
| --- | --- | --- |
| Keep a layer open during the download (d42da2b); `mixed`, synthetic text | tail 2.4 s | 1.0 to 1.5 s, but no less in total |
| Locate comments in replay order, and read only their ranges (d42da2b); `mixed`, synthetic text | 9.1 s | 1.65 s |
| Select a block's visible rows with a bit mask | 6.3% of the `typing` tail | 3.3% |
| Encode a block in separate passes, with 32-bit summary fields | 18% of that tail | 16% |
| Update a view in whole ranges, and skip unrelated actors higher in a label (48d3ecc); `mixed` replica | 4.5 s at load 200 | 2.75 s at load 80, so most of this is the load |

## What it costs

- **The first read of a `typing` storm is slower than with the overlay.** In a harness without a store, preparing takes 0.45 s and the
  tail 1.0 s; the overlay's tail was 0.2 s. The overlay wrote 3M visible spans, and a merge writes every piece, with its deleters and
  depths. By the rates in [overlay.md](overlay.md) the bound is about 0.3 s in all. The profile is flat: encoding blocks has 20% of the
  tail, resolving 15%, splitting pieces 10%, and reading them back 12%.
- **The paper's traces are 1.3 to 2.5 times slower.** S1 takes 6 ms instead of 4, because a patch is composed and then applied. C2 takes
  102 ms instead of 50, because two live writers now select versions instead of transforming offsets.

## What failed

- **Resolving long segments during the download.** The `typing` tail fell only from 1.02 to 0.94 s, while the total rose from 1.5 to
  2.1 s and the peak by 43 MiB. Each round sweeps over the versions again. Long segments are only composed in advance.
- **I tuned on the wrong input.** Without `CDG_TRACE_DIR` the generator types synthetic text, which merged in 0.5 to 0.6 s. I therefore
  took the overlay for matched when I removed the other paths. The storm with recorded keystrokes showed otherwise.
- **I blamed that difference on a build without LTO.** With LTO the storm took 3.1 s, against 3.0 to 3.7 without.
