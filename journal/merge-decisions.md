# A decision covers only what its user saw

## Problem

After the [postconditions](merge-postconditions.md), five known histories violated the ledger, and fixes of single histories had stopped lowering the rate.
A conflict ended when a resolution or an edit descended from its sides. That does not show that the writer saw the text which the region has now.

## Options

| Option | Outcome |
| --- | --- |
| A new operation that records the regions which a user saw (format 5) | Rejected on paper. A delta's parents already determine all that its writer saw, so the record adds no information. Every keystroke in a conflict would need a listing first, and the deltas of earlier releases would need the old rule for good. |
| List the conflicts at the parents of each resolution that has a concurrent edit | Rejected on paper as the general rule: one offline edit beside 1,000 resolutions costs 1,000 listings. Built for a concurrent revival, which cancels the deletions that the conflict was derived from. |
| A decision does not count if its region has an edit that it has not seen | Chosen. It needs no format, and applies to existing threads. |
| No check ends a conflict of two deleted twins | Narrowed to twins that both writers had. It gave 5 needless conflicts in 8,000 histories, as after a stash, a merge and a deletion. |
| Let the new rule replace the one for unseen deletions | Reverted. That one also holds for checked deletions, which 12039043 needs. |

## Rules

Each was switched off alone, on the regressions and on up to two failing mutations of each. The seeds are those whose history or mutations then failed.

| Rule | Seeds |
| --- | --- |
| An edit corrects no region that has an edit which it has not seen | 40024626 |
| Neither does a resolution | 25039766 |
| Either of those two | 21092961 (inferred: it passes without either alone) |
| A resolution conflicts with a concurrent revival in what it resolved | 23182486 |
| A resolution's mode or path does not overrule a user's concurrent write | 33069105 |
| Only a user ends the conflict of twins that both writers had | 33072716 |
| A duplicate and its other copy stay one text after a revival of either | 22005646, 40064127 |
| A joined region keeps the sides of each record | 22072422 |
| The change that starts a branch merges nothing, even if it repeats a stash (not switched off alone) | 41161845 |

## Finding failures

New histories fail too rarely to compare rules. `CDG_MUTATE=1` changes up to four steps of a history that once failed. On the earlier engine, a run of at most 40,000 mutations
(stopped early) had 619 failures. 599 came from the five known histories, and 20 from five that counted as fixed. The fuzzer also reads each version once, instead of before each use.

## Results

The ledger is unchanged, and has no allowance. Each range was new, and was run before the fixes that it led to.

| Engine | Seeds from | Histories | Violations |
| --- | --- | --- | --- |
| Before | 40,000,000 | 100,000 | 3 |
| With the first rules for edits, resolutions, twins and modes | 41,000,000 | 200,000 | 1 |
| With all rules, before two were narrowed | 42,000,000 | 250,000 | 0 |
| Final | 50,000,000 | 500,000 | 3, which the earlier engine has too |

The target of none in 1,000,000 is missed, and only half as many were run on the final engine. Its 0.6 in 100,000 is no proved gain over the earlier 1 to 3.
None of its three violations drops a line: each shows one again or twice. Of the merges of clean sides, 26.5% conflict, against 26.6% before.

`cdg-bench git-merges` gives the same counts as before: no wrong file, and extra conflicts in 6 of git/git's 5,051 clean files and 0 of psf/requests' 413. rust-lang/cargo was not run.

`cdg-bench forks --interface library --forks 200` shows no difference beyond the noise. These are CPU times in ms of development builds, in three simultaneous pairs at a load of about 100.
The storm was not timed.

| | Before | After |
| --- | --- | --- |
| The first page of conflicts | 430, 463, 334 | 375, 358, 515 |
| A merge, median of the last 20 | 25.4, 18.9, 19.2 | 18.8, 21.0, 19.6 |

## What remains

- [Some histories](bugs/rare_merge_histories_lose_edits.md) with removed or renamed files, or with a line that git has hidden. The tree's conflicts still end by any later change.
- A merge into an ancestor can list [a needless conflict](bugs/merge_into_ancestor_lists_conflict.md) if the source has concurrent stashes: 6 of 20,000 histories, such as 43009230. The fuzzer exempts sources with git's changes from that check.
- In 20 of 8,000 histories, before and after, a merge of clean sides reports no conflict and [the next listing has one](bugs/merge_omits_conflict_of_its_result.md). Two of those are new, such as 2068, where one branch accepts
  a conflict and another has concurrently deleted one of its sides.
