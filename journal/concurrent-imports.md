# One commit imported by several checkouts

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

Concurrent pulls that end at different commits have no known result without git's history, which a directory may lack. They keep the warning.
