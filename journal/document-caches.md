# What a document keeps in memory

Timings are CPU time on a shared 32-core machine at load averages of 20 to 300, so they are noisy.
Peak memory is repeatable.

## Problem

A process that saves one keystroke must not load the history, while a storm replica must read every
file within 300 MiB. The document therefore indexes only run headers, and keeps decoded chunks and
merged files (weaves) in two LRU caches with byte budgets.

## Reading more files than fit

| Design | Storm merge, `typing`, one core | Peak |
| --- | --- | --- |
| Batches in path order; eviction writes a snapshot (36ce870) | 16.1, 15.3, 15.8 s | 357 MiB |
| Largest file first; weaves over the budget are freed unsaved (557e162) | 16.2, 14.3, 14.2 s | 312 MiB |

These predate the bulk text merge, which brought the whole job near 1 s. The profile put about 1 s in
snapshot encoding, as much as a merge now costs. The guess that saving always beats merging twice was
wrong. The price: after a large `map_files`, the idle-time snapshot update merges those files again.
Single-file reads and the state hash still save what they evict.

## Chunks that are mostly transcript

A run's body shares its chunk's buffer, so one short splice kept a whole chunk alive. Bodies are now
copied out once a read has decoded more than the budget, the cache holds one buffer for each chunk
instead of one handle for each run, and kept weaves count at their real size (50af852, measured together).

| Input | Peak before | Peak after |
| --- | --- | --- |
| `agent` at scale 0.2 (275M characters) | 814 to 820 MiB | 543 to 572 MiB |
| `typing` | 252 to 259 MiB | 241 to 244 MiB |
| Trace C1 | 91 MiB | 80 MiB |

Not solved: headers have no text sizes, so batches are planned by delta count, and a batch of
whole-file rewrites exceeds the budget. Smaller batches would decompress every chunk once for each batch.

## Which runs a read merges

1. All known runs of the file. A read of the past then paid for newer runs, and lost the snapshot's
   fast path that needs no tree.
2. None unless the version needs one (557e162). Every read rechecked the deferred runs, which was
   quadratic: reading `main` while nested forks arrive took 0.24 s, and 47 s at ten times the size.
3. Only the needed runs, and all of them after 32 reads (50af852): 0.05 and 2.0 s.
4. Also no check at all when the version is the last one read (eeb7238): 0.06 and 0.47 s. Chosen.

## The file tree

The tree is cached at one version, and moves by recomputing the files that the difference touches.
Registers are split into causally ordered chains, so a read is a binary search for each chain. A
stateless index from each path to every file that ever had it was rejected on paper: recreating one
path 20,000 times would be quadratic.

`cargo run --release -p cdg-core --example scaling` runs ten cases at two sizes. All are close to
linear except one: getting a branch head after each delivery costs up to about 1 µs for each tip,
so 3,000 concurrent tips take 1 s in total, against 14 ms for 300.

## Writing beside thousands of tips

A write at an explicit version computed the branch's head only to check that the version precedes it. Now the check
first tries the branch's latest delta. For 3,000 actors writing at one version through `cdg rpc`, user CPU time, with
the Python driver's, fell from 6.2 s to 2.1 s (one run each). Reading the head after every such write was fixed later ([superlinear-cases.md](superlinear-cases.md)).
