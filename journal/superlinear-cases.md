# Histories that took quadratic time

**Problem.** `cdg-bench scaling` times difficult histories at 1x and 10x. Its `live` phase reads the head after each delivered run, and
grew 170 times or more in two cases. Times are CPU ms on a loaded machine, as 1x / 10x, from single runs.

| Case and phase | Before | After |
| --- | --- | --- |
| `append-at-one-position`, live | 16 / 2,700 | 8 / 69 |
| `wide-frontier`, live | 170 / 31,500 | 47 / 370 |
| `concurrent-deletions`, live | 5,025 / not run | 109 / 1,192 |
| `concurrent-deletions`, conflicts | 1,228 and 386 MiB / not run | 88 and 36 MiB / 1,180 and 234 MiB |
| `live-writers` at 10x: ingest; peak memory of ingest and merge | 13,679; 1,731 MiB | 820; 645 MiB |

## One selected version

The tree swung between the head and each write's parents, and each swing recounted all concurrent writes. Eg-walker always keeps two
versions. Ours would cost every edit a second array, and most trees never need it. The second selection (bf17fc6) is therefore created
once two requesters take turns, in what was the padding of a leaf's lengths. Each selection visits a subsequence of the requests, so
no choice between them costs more than twice as much as one selection. Three distant versions in turn still pay their differences.

## The head

Each read also reduced all tips, hashed them and joined their labels. A branch now notes which tips the new deltas cover. It tests the
others only if a new delta has a parent from another branch. I made two mistakes here:

- Extending the previous head's label forever stopped it from sharing nodes with new deltas, and `actor-churn` no longer finished at
  10x. The label is now joined afresh when a sixteenth of the tips has been replaced (c68ddc7).
- I thought that copying the tips was too cheap to matter. With 30,000 tips it made 135 ms grow to 7,371 on an idle machine. They now
  change in place (bd4f65c). An insertion still moves half of them, and a caller that keeps the previous head forces a copy.

## Many deletions of one range

Each fork's version excludes all other deletions, so showing that a piece is visible read its whole list. A count of deletions for each
piece, as in Eg-walker, does not fit a piece whose characters were deleted one by one. Instead about one list node in 32 gets a shortcut
past the excluded deletions, which is dropped when one of them becomes included. Pausing the shortcuts after each drop looked like a
saving, but merging 400 `agent` forks and listing their comments then timed out at 60 s, against 38 s.

Listing conflicts compared every deletion with every insertion in its extent. Now only edits that arrived after both sides can clear an
overlap, and each span is reported once (c68ddc7). The property test passes with that shortcut forced on.

## Fifty live writers

Runs with equal parents now share one label and one edge, and clones of a frontier share their tips. The benchmark's rounds are
synchronized, which flatters this: writers that each see a different frontier still pay about 550 B a merge.

## Growth that is left

- On an idle machine, `live-writers` grows 24x in merging, 30x in the state hash and 53x in conflicts. The instructions of those three
  and of ingestion grow from 2.21G to 22.2G, or 10.06x. The 1x document takes 80 MiB and the other 659, so I attribute the rest to
  cache misses.
- `backward-typing` grows from 8 to 254 ms. A patch inserts into a flat list of groups, which is quadratic up to its limit of about 1M
  edits. The B-tree, which longer forks use, took 68 and 907 ms, so the list stays.
- `nested-forks` had been reported as 44x. The same code gave 6 / 98 ms in another loaded run, so that was noise. It is now 4.3 / 44
  on an idle machine.
