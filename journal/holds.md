# Recording holds

The gate decides which hunks of a save may undo another directory's change. This file is about what the
recorder does with the others.

## Problem

The recorder chose the base of a save by similarity, and then repaired a save that seemed stale. A stale save and a deliberate edit can leave
equal bytes, so each rule deleted a teammate's text in one history, or undid a deliberate save in its twin. Now the disk is recorded as it is, and
the hunks that the gate holds must be stored somewhere that syncs, keeps their causes, and delays nothing else.

## Decisions

**A hold is a branch, and its state is in the graph.** `held/DIRECTORY-N/TARGET` is open until its head has a message, and accepted once the
target contains its tip. The first plan read the target and the state from the external IDs of messages. Transcripts can lag behind a bulk download, so
`cdg status` would then have failed offline. With the target in the name, listing reads no transcript. A concurrent accept and drop need no rule:
the merge is there whatever the held branch says. `N` is random, since an undetected copy has the same directory ID.

**Each change of a held file is diffed against the base again.** Composing the held hunks with the new ones would keep causes for free, but a
`git stash pop` whose diff is aligned differently would leave a held deletion beside a published copy. So the causes are mapped by position instead.

**Received means "not recorded here".** Each process writes with a new actor, so a list of the directory's actors in its state would grow with
each command, and be rewritten with each edit. It would also count the directory's own merges and restores as local. The store has one
metadata key for each actor, with the ranges that came from the disk. Losing them holds more and loses nothing, so migration needs no step.

**A hold commits with a log entry, not with the whole state.** Removing a directory opens one hold for each file.

**A guest announces itself on an empty held branch.** A message on the branch itself would be in every transcript. The first version announced at
each checkout. A reader's store then had deltas that no host accepts, so the announcement now waits for a session with the write role.

## Wrong guesses

| Guess | What showed that it was wrong | Now |
| --- | --- | --- |
| A hold ends whenever base and tip show equal files | An edit wins over a concurrent removal, so a remote edit put a removed file back on disk | The removal is repeated on a new held branch |
| Merging the branch into a hold only removes duplicates | A merge leaves out its source's git changes, so a hold brought back text in another file | No such merge across a git change. An equal insertion can then show twice until the hold ends. |
| Holds of different paths are independent | Random changes among six paths failed in 4 of the first 24 seeds: a collision's suffix depends on the other files | Paths are compared without their suffix, and such a hold is always written again. 48 seeds pass. |
| A copy should hold everything that predates it | An unpacked backup then held its spooled edits, which the original diffs identically anyway | Only unscanned changes are held |
| Only equal content is evidence for a later base | A checkout that joined again with one new line doubled the lines that it had already shared | Also a version of which the gate finds nothing undone |
| Any text with another directory's origin is protected | `git reset` of a commit that git had merged was held | Only if the base has that origin |
| The directory's own text is never received | After a switch away and back, a buffer of the other branch deleted it | A switch receives what it writes |
| Protection can end with the thread | An editor's buffer outlives `cdg init` | The gate also reads the earlier threads |
| A hold whose result is unchanged can stay | An own edit beside it was concurrent in the graph, so accepting it reported a conflict | It is written again if it conflicts only with the directory's own edits |
| Only a file's removal must be repeated | A teammate's new word in a line whose deletion was held appeared on disk, joined to the next line | The deletion of that line is repeated too |
| An upgraded directory has received everything | Its own lines were held | Not if no checkout has ever written its files |
| One hold at a time is fast enough | See below | One listing of files and one load of the state; one merge for each directory's holds |

Removing a merged directory of 10,000 files, with single runs of an optimized debug build on a machine that others kept busy (load 25 to 85 on 32 cores):

| Step | First version | Now |
| --- | --- | --- |
| Recording the holds | 191 s | about 86 s, of which 7 s are user time |
| Accepting all | stopped after 100 s | 1.4 s |

A `cdg status` with 10,000 open holds took 76 s. With 5,000 it now takes 1.2 s. Recording still commits twice for each hold: to the store, and to the index of origins.

Those 86 s were suspected to be superlinear. A later run of the same removal took 0.74 s of user time for 2,500 holds and 3.2 s for 10,000
(4.9 s and 9.3 s in all, under `perf`, at a load of 250), so the work is linear. The earlier run had spent 79 s outside user code; its cause was not
determined. Batching the two commits would save a constant factor, and was not built.

Later threads, merged forks and cloned machines have [their own entry](hold-scope.md).
