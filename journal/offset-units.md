# Offsets in UTF-8 and UTF-16

## Problem

Deltas count Unicode scalar values, but editors count bytes or UTF-16 code units. Each such call read the whole
file and built a gap buffer of its wide characters. Timing calls on a 5 MB line exposed that, and a second
cliff: scattered splices moved the gap across the whole file each time.

## Options

Storing three lengths in each node of the text tree was rejected on paper. Every merge would pay for them,
and most callers use scalars.

The chosen design is a copy-on-write B-tree of equal-width spans, cached beside the merged file. It moves
to another version by applying the difference between the two, so remote edits and past versions need no
special handling. A transaction edits a clone, so a refused write leaves the cache intact.

One run each through `cdg rpc` on a shared 32-core VM, at load averages of 50 (before) and over 100 (after):

| Calls | Gap buffer, ms | Cached tree, ms |
| --- | --- | --- |
| 100 edits of a 5 MB line, scalars (mostly fsync) | 460 | 553 |
| The same in UTF-8 | 4,008 | 518 |
| The same in UTF-16 | 2,828 | 597 |
| 100 blames of one character in UTF-16 | 2,229 | 3.4 |
| 2,000 scattered UTF-8 splices in 1M CJK characters | 5,828 | 56 |

The first call on a file still scans it, and so does a call in a different unit than the cached one.
