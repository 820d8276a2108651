# The windows of the three-way check

## Problem

The cost of a merge grew with the history of its files. `cdg-bench forks` took 22 ms of CPU time for each of the first merges and 137 ms for the 200th. With equal changes,
the 40th took 217 ms. One splice took 65M instructions after 10 forks of one base, and 1,100M after 80.

## Causes and changes

| Cause | Change |
| --- | --- |
| A window had 128 lines on each side, so 10 changes covered a file of 2,000 lines | It ends after 3 unchanged lines that are unique nearby. A line diff cannot slide a change across those. |
| Each pass visited every tombstone | The weave skips the pieces whose deletions the base has, by one array lookup each |
| Without common line breaks, a window was the whole file | It stops once both sides have changed the lines and differ. Only visible text is then read, to find the line's ends. |
| One deleted duplicate sent each concurrent merge through the check of the whole file | Only if the other side has had the deleted text |
| Each test for a merge's write scanned all records of the file | The index has each check's range of deltas |
| Ten files of 200,000 splices exceeded the cache. Each was evicted without a snapshot, and its next load unpacked it again. | An edited file that has grown is packed and stays |
| Listing compared each pair of simultaneous keystrokes on a line | One test covers all of them |
| Listing compared each old conflict with all the edited lines around it | The first line decides, unless it is equal |

The search for a line of which each side has deleted another copy keeps its distance of 128 lines of the base, and at least 8,192 characters. It runs only if the smaller side has deleted
a line break, or all the text of a line.

## Results

The median CPU time in ms of a fork, its merge and its sync, for each run. The builds had no LTO and one engine thread, and ran alternately or side by side on a shared
machine at load averages near 100, where wall times mean little. The changes were not measured separately.

| `cdg-bench forks` | Before | After |
| --- | --- | --- |
| 200 forks over RPC, first 20 | 38 | 9 |
| 200 forks over RPC, last 20 | 125 | 20 |
| 40 forks with `--equal-changes`, first 20 | 48, 46, 50 | 12, 10, 8 |
| 40 forks with `--equal-changes`, last 20 | 257, 253, 239 | 13, 11, 13 |
| 24 forks on the command line, first 20 | 307 | 316 |
| 24 forks on the command line, last 20 | 366 | 357 |

One run of 1,000 forks took 10 ms for the first 20 and 48 ms for the last 20, with a p99 of 58 ms over all. Its wall p99 was 108 ms under that load. Before the change of the cache, such a run had not ended
after 157 s of CPU time. **The target of twice the tenth fork is missed**, at 4.8 times. One splice takes 13.8M instructions after 10 forks of one base, and at most 29.8M after 80.

`cdg-bench git-merges` gives the same counts as before: no wrong file, and extra conflicts in 6 of git/git's 5,051 clean files, 0 of rust-lang/cargo's 521 and 0 of psf/requests' 413.

## Comparison with the long windows

A model that did not write the change ran equal merges through `cdg rpc` of both builds. The results above precede its fix.

| Input | Result |
| --- | --- |
| 25 merges in which each side deletes another copy of a line | **22 dropped the line without a conflict, where the old build had listed one.** The search covered 8,192 characters instead of 128 lines of the base, and needed a deleted line break. All 25 are conflicts again. |
| 19,800 merges with moved, repeated and very long lines | 22 results that git does not give had become clean, where the old build had a conflict. Of the 10 that were read, none lost, revived or doubled an edit. |
| 2,200 histories of four branches, with staggered forks and crossed merges | 29 lose a conflict. In the 8 that were read, one side inserted and deleted a line, and another side inserted an equal one. That line stays, as in git. The old build listed it only after some merge had deleted a duplicate in the file. |

About 1 in 150 of those 19,800 merges has become a conflict, against 1 in 2,000 between two runs of the old build. Where one side replaces over 1,536 characters by one splice, or a line is very long,
the sides can differ within the excerpt although they are equal beyond it. The conflict then has both copies of the change.

## Searching for the base's line breaks

`late_merge_stalls` failed intermittently. In a debug build, a merge after 80 forks took 52.6M instructions, and one after 10 forks either 18.7M or 21.9M, so the ratio was 2.8 or 2.4.
The store's snapshot has one of two sizes (118 or 129 KB). With the smaller one, the merge spends almost nothing on decoding packed blocks. Why the snapshots differ was not investigated.

The first guess, the merge postconditions, was wrong: release builds with and without them took 28.2M and 28.3M after 80 forks. Half of the debug count was `list_common_starts`, which decoded
all visible text and then visited its spans. It now visits the spans first, and decodes only the text from the first to the last span of the base.

| Debug build, instructions per merge | Before | After |
| --- | --- | --- |
| 80 forks | 52.6M | 41.5M |
| 10 forks, range of 4 and 5 runs | 18.7M to 21.9M | 19.0M to 22.2M |

## What is still slow

The least work of a merge is to apply its 2,000 splices, and to read the lines around them. After 1,000 forks, each visible word has 20 tombstones, and the history exceeds the cache. In one profile
with packed files, 26% of a merge visited pieces, 16% decoded pages of text, each for a few words, and 13% applied the splices to blocks that it had to unpack. All three grow with the density of the tombstones.
A flat cost needs blocks that keep old tombstones packed while the visible pieces between them are edited, and a resident copy of the visible text.

| Case | CPU time, loaded, one run | Why |
| --- | --- | --- |
| A fork on the command line | 320 to 360 ms | Three processes, and the diffs of ten files. It was not profiled, and did not change. |
| The first page of conflicts after 200 and 1,000 forks | 0.5 s; 3.9 s | Each recorded region is mapped and compared with all edits of its lines, although later edits have ended most. Nothing stores that a region has ended. |
| A merge after one that deleted a duplicate which the fork has | Not measured | It still checks the whole file with its history |
| The first page of conflicts in a new store, at 1x | `live-writers` 1.2 s, `actor-churn` 0.6 s, `mixed` 0.25 s; then under 40 ms over RPC | Not profiled |
| `cdg blame` of a whole file, at 1x | Up to 1.5 s, on `actor-churn` | Not profiled |
| `cdg export agent-trace`, at 1x | Up to 1.5 s; 6.3 s and 1.7 GiB on `concurrent-deletions` | Not profiled |
| `cdg status` and `cdg log -n 10`, at 1x | Under 100 ms, but 123 to 156 ms on `renames` | Not profiled |

The rows at 1x cover 17 of the 20 histories of `cdg-bench commands`. None ran at 10x.

## Rejected

- Recording a region that ends within a line, and widening it when it is listed. Taking one side of a cut region gives a text that no side has.
- Skipping a change without reading text if the other side has no edit nearby. Only the text shows whether two edits are in one line.
- Naming a conflict's sides in one pass, which was the first plan. With short windows, naming them is 7% of a merge.
