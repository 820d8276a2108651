# The cost of each short run

**Problem.** The Eg-walker paper's traces C1 and C2 are two people typing at once: 93,000 and 134,000 runs of one or two edits. We
needed 3.5 and 7.5 times as long as Yrs. C2 cost 8,300 instructions a run, and no function had more than 16% of them.

Instruction counts are from `valgrind --tool=cachegrind`, because times on the shared machine varied twofold.

## Each change's own gain

| Change | C1, M instructions | C2 |
| --- | --- | --- |
| Before | 749 | 1,110 |
| A selected version for each writer; no labels and no replay order for two actors (bf17fc6) | 581 | 817 |
| Headers decode into a table whose rows share a template (0cc8e48) | 400 | 552 |
| Transform offsets instead of selecting versions (2a1e746) | 369 | 494 |
| Fewer lookups in the graph and the index; adjacent runs load as one range (3327024) | 332 | 443 |
| Seek from the last two cursor positions (06d1fa3) | 322 | 422 |
| Fixed-size copy of short text; no scheduling for transformed runs (f08574f, counted at b8fd400) | 317 | 412 |

The last change also recounts only the pieces of recent stretches, which took `git-makefile` from 66M to 58M.

**Transformation.** A run misses about two edits of the other writer. If an undeleted character separates it from each, shifting its
offsets gives exactly the Fugue result. A simulation found 25 runs of C1 that fail this test and none of C2; they take the exact path.
It covers two actors, because with three the missed edits no longer share one context. Weakening either comparison, or the test for
a version inside an edit, fails the model test.

## Result

Median CPU ms of 11 new processes on an idle machine, in three alternating rounds. The peer is diamond-types on S1 to S3, else Yrs.
The gains on S1 to S3 come from the [overlay](overlay.md) and the allocator's page size ([opening-a-store.md](opening-a-store.md)).

| | S1 | S2 | S3 | C1 | C2 | A1 | git-makefile |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Before (c9a0228) | 4.6 | 7.5–8.0 | 10.4–10.8 | 89–90 | 125–126 | 11.8–12.6 | 9.8–10.2 |
| After (b8fd400) | 3.1–4.3 | 4.9–6.6 | 6.7–9.1 | 39–41 | 49–53 | 11.2–11.4 | 8.2–8.9 |
| Peer, beside the latter | 7.2–10.6 | 11.5–16.9 | 15.9–23.3 | 24–25 | 16–17 | 23.3–23.8 | 14.8–17.8 |

The geometric mean of the ratios rose from 0.9 to 1.4. **The target, 2 and ahead on each trace, is missed.**

## Where C2's time goes

| Layer | Instructions a run | My estimate of the minimum |
| --- | --- | --- |
| zstd | 140 | 140 |
| Decode the header | 270 | 150 |
| Validate; graph; run table | 640 | 220 |
| List, load and order the runs | 530 | 240 |
| Transform; edit the B-tree, 1.2 times | 1,300 | 700 |
| Read the text | 70 | 50 |

At the measured 8 instructions a nanosecond, Yrs's 16 ms allow 950 a run, which is below the estimated minimum of 1,500. Yrs loads one
merged update, with no parents, causes or times.

**Resolved positions in the deltas would not help.** I rewrote C2 with every offset already resolved and each run following the
previous one, which is the most that such hints could give. It took 55.2 ms against 56.1 (loaded machine). The same edits as a single
run took 16.0 ms, Yrs's time. The cost is that of keeping 134,000 runs, not of their concurrency. Only joining saved runs would remove
it, and [codec.md](codec.md) says why they are immutable.

## What failed

- **My estimates.** I expected version selection to fall to 300 instructions a run with a selection for each writer. It was 830.
- **A second selection for every returning writer.** A1 rose from 79M to 112M instructions, since both selections advance over
  everything. It now starts only after eight turns.
- **A mask of the pieces that an advance can still change** (bf17fc6, removed in 746187d). After transformation it saved 4% on
  `git-makefile`, and cost 1% to 2% on C1 and A1.
- **Splitting a leaf at the cursor** (06d1fa3, removed in b8fd400). It saved 1% of C1's instructions, and no memory.
- **Loading and merging 2,048 runs at a time.** C2 touched 37 MiB instead of 51 and was no faster.
- **The deep thread.** Replaying its 5M deltas in place takes 2.5G instructions: edits 37%, version selection 21%, seeks 7%, copies 5%.
  It took 451 ms after these changes and 436 before (one core, loaded). Leaves of 16 pieces, and recording the touches of neighboring
  pieces together, changed the count by 1% or less.
