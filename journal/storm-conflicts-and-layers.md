# What conflicts and layers cost after a `mixed` storm

**Problem.** One watcher spent 1,640 ms listing the conflicted paths of 200 files, and 1,070 ms merging them. Each library replica repeats that merge to confirm its head view, and each
node's merger does it before any replica can read.

**Method.** A harness adds the storm's chunks (seed 7101) to a document with the deep thread's snapshots, reads all 16,213 files and lists the conflicted paths, on one thread without LTO.
The machine had 32 cores and a load above 100, which about doubles CPU times. So small changes were judged by instruction counts from cachegrind.

## Result

CPU time in ms, three alternating runs. The texts, the paths and the head view's bytes are equal.

| Step | Before | After |
| --- | --- | --- |
| List the conflicted paths | 1,484, 1,589, 1,590 | 106, 102, 102 |
| The pages that this touches first | 17 MiB | 0 |
| Read all files: decode, queue, merge and hash | 2,751, 2,671, 3,144 | 2,394, 2,390, 2,413 |
| A merger's build of the whole storm at once | 1,928, 2,070, 1,887 | 1,517, 1,624, 1,027 |
| `scaling merges` with 4,000 merges, two runs side by side | 4,768, 4,887 | 1,183, 1,014 |

The merge took about 5.0G instructions, by the sum of its functions, and now takes 1.4G fewer. The traces S1, S3, C1, C2 and A1 are within 0.03% of their instruction counts, and `typing`
with another seed within 0.3%. Four `--rounds` shapes take 0 to 5% fewer. Release 0.4.0 needed 1,400 to 1,650 ms for the same paths, so the later fixes of conflicts had cost nothing here.

## Each change's own gain

| Change | Before | After |
| --- | --- | --- |
| The check of a path ends at the first conflicting gap that no edit descends from, with the next row | 1,400 ms | 171 ms |
| An effect looks up each span's actor once: all conflicts of two `--rounds` shapes, single runs | 1,400 and 2,100 ms | 1,250 and 1,370 ms |
| The search for such an edit tests the newest side first, which needs no clock for older actors | 171 ms | 98 to 112 ms |
| That search stops at the first run that precedes this side | The same | No gain in the storm. It needs no list, and does not pass the older history |
| A dense layer expands all blocks first, and a short bulk layer joins the open one. Measured together: the whole harness | 10.92G instructions | 9.70G |
| A view's rebuild locates each piece once, and copies whole patches | 9.70G | 9.52G |
| Replacements and tree conflicts have their own list | Half of the profile of `scaling merges` | Absent. Ten times the merges take 5 to 11 times as long, not 24 to 50 |

**Why a limit of one overlap was slow.** An overlap is reported only when its region has ended, and after a storm adjacent regions join over much of the file. But a region
can only be cleared by an edit that descends from all its sides, and joining adds sides. So one gap proves that the file has an overlap, unless such an edit exists. If one does, the full rule
decides as before. The shortcut is not taken while keystroke times are missing, or each gap of live typing would restart the scan.

**Why the layers were slow.** The storm has 77,000 segments with only 850,000 edits, against 730,000 old pieces. A packed block was decoded at up to eight versions, and
then expanded for its first edit anyway. Its summary had also named all pieces of its first leaf in every touch. And the busiest file's plan was 7,995 segments and then 177: the second layer
expanded and packed 410,000 pieces again for 7,000 edits. A layer that is dense in edits but narrow in the file now expands blocks that it does not need, at most two pieces for each edit.

## Wrong guesses, and what was not built

- I expected the merge to touch most of a read's 145 MiB. Sampled page faults give it about 40 MiB, in the busiest file, whose memory the others reuse. Queued runs and decoded chunks have 80.
- I expected `scaling merges` to be slow because its file grows. It was two scans of all the file's check records in each merge.
- **Encoding a head view from the open layer**, without writing blocks. By the instruction counts it saves a third of the busiest file's last build, about 25 ms, and it is a second implementation of reads.
- **Skipping the search for a segment's version of the tree**, 3% of the merge. Its label nodes are cache misses that the planner and the selection would take next.

## What stands in the way

The merge's profile is flat. In instructions: writing blocks 760M and their sorts about 300M, views about 750M, resolving 500M, composing 430M, selecting versions and planning about 700M.
Differences of clocks are 6% of those, but over a tenth of the time, because each fork's label nodes miss the cache. Resolving in rounds during a download touches 315 MiB instead of 175, because every
file's tree is expanded at once.

**The first page of 100 overlaps still takes 6.5 s and touches about 400 MiB** after this storm. It needs whole regions, so it compares the edits of every line of the first files. No step of the storm asks for it.

## Differences from the model that new seeds found

Of 800 new seeds, two fail `histories_with_revivals_match_the_model`, and both also fail without these changes. I did not find out whether the engine or the model is wrong.
To repeat one: `CDG_SEED=900354 CDG_SEED_COUNT=1 cargo test -p cdg-core --test properties histories_with_revivals`.

| Seed | Difference |
| --- | --- |
| 900354 | An overlap has the same range and messages, but the engine lists one more delta, an ancestor of another side |
| 900724 | The engine has a comment on a character of one file, and the model has it on deleted text of another |
