# The merge engine

**Problem.** Each of 300 replicas merges 15M deltas, so merge time bounds rejoin time.

Unless stated, times are CPU time on one core of a machine that other builds and tests kept at a load of 40 to 300. Repeated runs
differ by up to 50%. A rented machine was no steadier, so I used instruction counts from `valgrind --tool=cachegrind` for small
changes. Two workloads appear: *typing* merges 300 backlogs into 200 plain files and reads the text; *storm* merges them into the deep
thread's snapshots and also reads provenance.

## Retreat and advance, or resolve and then integrate

The first engine (13f5096) worked only in place: select a run's parent version in the B-tree, then edit. It was right on every
trace, took 5 to 15 ms on the sequential and asynchronous ones, and **11.8 s** on typing. I had estimated 0.6 s.

Two thirds of the time went to lists of deletions. 300 forks delete the same 10 kB, which splits it into single characters with up
to 300 deletions each, and each change of version walked those lists. Each merged fork also spread the next one's text over more
leaves. I had assumed that a character is rarely deleted twice.

The bulk path (86f2a33) leaves the tree unchanged while forks resolve against it. It rests on one property: everything that a
sequential fork inserts after one old character is a single Fugue subtree, so only its root needs ordering. In the storm, 5.0M edits
become 0.8M subtrees and 2.4M deleted ranges. Both paths remain. A bulk merge rebuilds the tree, which a keystroke cannot afford,
and C1 and C2 have about 100,000 merges of one or two edits.

## Each change's own gain

| Change | Workload | Before | After |
| --- | --- | --- | --- |
| Bulk path, with deletion lists shared by adjacent pieces | typing | 11.8 s | 0.99 s |
| The same | one-file | 20.5 s | 0.81 s |
| Defer the tree until a second version is read; recount only the touched pieces | storm | 2.65–3.72 s | 1.88–2.37 s |
| Order forks by depth and latest parent; prefetch recounts | storm | recount 19% of the time | 2% |
| Distribution sort; fixed-size moves of lengths; no filter when all deltas are included | storm | 11.6G instructions | 9.2G |
| Compose on a linked list that indexes only visible pieces (b38d00b) | storm | 1.60 s, 9.2G | 1.37 s, 7.9G |
| The same | scattered, 2M | 556 ms | 403 ms |
| Resolve in batches with prefetch | storm of scattered edits | 12.8 s | 10.3 s |

## Overlap with the download

I first dismissed overlap, because I assumed a 1.3 s merge after a 6 s download. On separate machines the merge took 2.7 s at p50 and
3.7 s at p99, which was more than the download. Keeping every file's weave merged as forks arrive would take about 400 MB. Composing
needs no weave, only a lower bound on the file's length, and composed pieces pack into 16 bytes (813bfba). That moves a third of the
merge into the download. It cut rejoin p99 by 0.7 s and costs 60 MiB, which puts a replica over its 300 MiB target; rejoin time is
the more important number ([storm-downloads.md](storm-downloads.md)). Packing alone took the peak from 266 to 244 MiB at equal time.

## What failed

- **Forks in arrival order.** Typing has one fork point, so it hid this. In the storm, each fork jumped across the deep thread, and
  the full run did not finish in 175 s. I should have tuned on the real workload from the start.
- **A branch-free blend to insert into a leaf's lengths.** It did not vectorize, and cost 1.5G instructions. Timing noise hid that
  for several commits.
- **Leaves of 16 pieces, composer groups of 16, `x86-64-v3`, one codegen unit.** No change outside the noise.
- **Composing a single fork.** S1 went from 5.6 to 3.5 ms in a warm process, but touched 31 MiB instead of 13. A fresh page costs 0.15
  to 1.5 ms a MiB on these virtual machines, so I dropped it.
- **The deferred tree caused a bug.** Comment anchors were looked up before the tree was built. The text tests never made that the
  first read of a snapshot; the document's property test caught it. The text tests now reload before each kind of read.

## Roofline of the storm, for one replica

| Phase | Work | Lower bound | Instructions | Share of time |
| --- | --- | --- | --- | --- |
| Decode | 14.6 MB to 54 MB; 12 MB of snapshots to 2.2M pieces | 0.09 s at zstd's 0.9 GB/s | 1.4G | about 17% |
| Compose | 5.0M edits, 500 instructions and 4 mispredicted branches each | 0.10 s for the branches | 2.7G | about 31% |
| Resolve | 3.1M lookups in 7,766 file versions | 0.06 s | 1.2G | about 20% |
| Integrate | Sort 63 MB; pass over 240 MB of pieces | 0.06 s at 10 GB/s, written and read | 1.1G | about 13% |
| Materialize | Text and provenance | 0.01 s | 0.5G | about 9% |

The rest is the kernel, mostly clearing pages. The bounds are estimates and sum to 0.3 s. The measured 1.2 to 1.7 s is four to five
times that, and the profile is flat. A composer that keeps no tombstones would save an estimated quarter on the first read, but the
next edit or snapshot would have to compose again, so I did not build it at first. It became the [overlay](overlay.md), and saved half.

## The miss: C1 and C2

Yrs loads these in 20 to 35 ms and we take 90 to 190. Its input already names characters by ID; ours has 134,000 runs whose offsets
need a version each. C2 costs 8,000 instructions a run: recount and version selection 21%, edits 9%, the graph and its order 20%, and
the rest spread over decoding, indexing and copies. Page faults were up to half of the time in a new process. Search hints for the
replay order and a filter that recounts only recently stamped pieces gained 5% or less each; the filter was not kept. I assumed that closing a gap of
five times needs resolved positions in the deltas, which would give up the small encoding that the storm depends on. That was wrong:
they would gain nothing ([short-runs.md](short-runs.md)).
