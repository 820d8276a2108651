# One commit imported by several checkouts

This design has been replaced; see [owners-and-guests.md](owners-and-guests.md).

## Problem

Only a thread's first import derives its IDs from content. A later `git pull` is a diff, so two checkouts that pull without a sync in
between insert each line twice. Pure insertions do not overlap, so no conflict showed it. The same happens when one checkout pulls a
commit that was made from another's unsynced edits.

## Options

| Option | Result |
| --- | --- |
| Warn in `cdg status` | Built first (2a98e4f). The files were still wrong. |
| Derive the IDs of a later import from its base and target | Not built. The two imports have different parents, and a known ID with different content is an error. It cannot match an import with edits either. |
| Each working directory deletes the lower-ranked copy, by ordinary deltas | Chosen. It needs no format change and no coordination. |

The danger is that two replicas with different knowledge each delete the other's copy. So the rank depends only on immutable data: text
that was not imported, then the longer insertion, then the lower ID. Preferring the copy that has been edited was rejected for this
reason; those edits are moved to the remaining copy instead.

## What the tests added

Deleting equal insertions passed the first test, with three checkouts. Each of these then failed:

| Case | Cause | Addition |
| --- | --- | --- |
| A pull against the edits that made the commit | One side inserted `9\nLIMIT = 1` before a line break, and the other `9` before it and `LIMIT = 1\n` after it | Align both sides by line |
| An edit inside a copy | The repair and the edit delete the same characters, which is an overlap | Resolve overlaps that have only one real change |
| Pulls through random intermediate commits | No insertion of one side equals any of the other | If all sides end at one commit and nobody edited the file, write that content |

## Pulls that end at different commits

The last row left a wrong result. If one side pulled a commit that adds `LIMIT = 1`, and the other also the next, which makes it `2`,
both lines stayed. The same happened for one final commit once anybody had edited the file. The first guess was that no result is known
without git's history, which a directory may lack. But the importer has that history, and can record the part that matters.

| Option | Result |
| --- | --- |
| Ask the local repository which commit is later | Not built. The directory with the older commit cannot tell, so its files stay wrong until the other one syncs again. |
| Replace the merge by a textual three-way merge of the tips | Not built. It loses the causes of edits, and a client without a directory can write a single tip that holds both copies. |
| List the passed commits in the import's message; correct each file at the version that has the imports but no later edit | Chosen. 13 bytes for each pulled commit. |

The correction depends only on imports, so it is idempotent: if two concurrent corrections delete different copies, the next one
restores the text. Diverged commits, as after `git pull --rebase`, are merged against their common commit, which both importers have.

The random test now ends three checkouts at random commits, edits pulled lines in each, and repairs in turn or concurrently. It found:

| Failure | Cause | Fix |
| --- | --- | --- |
| Overlaps between three equal corrections | A side that only repeats deletions has an empty diff, so the file was not examined | Select files by their runs |
| A stray copy of an edit, in 3 of 12 batches of 6 seeds | Probably a second directory moving text whose surroundings were already deleted | Leave such text to its directory; identify a move by the edit's delta, and keep only the lowest of equal moves |
| Overlaps on correct text, in 4 of 24 batches | Text that a correction restored is concurrent with the edits beside it | Ignore imported text in that check |
| A real conflict was resolved, and after that fix 5 of 36 batches kept false ones | A resolution covers the whole file, so it could not say that one edit is settled while another directory's is not | The moving directory marks each edit's message for the final commits; any directory resolves once all are marked |

216 further seeds then passed. Commits that conflict in git still keep both sides, as concurrent edits do.
