# The project index

**Problem.** In a fresh clone after a squash merge, blame answered for 0% of characters, and finding a thread meant cloning each one.

## Where it lives

| Option | Outcome |
| --- | --- |
| Only a shard's leader indexes it | Not built: a third of the work, but every failover starts a rebuild. |
| Every replica indexes, and queries go to leaders | Chosen. A leader has applied every acknowledged redaction, and reports it to its worker before the query. |
| Poll the catalog for changes | Not built: a record is up to a minute old while a session is open, so a storm would look quiet. |
| Derive a revision from the keys that a node applies | Chosen. It is exact, equal on all replicas, and also covers transfers. |

A deleted `tantivy` document stays in its segment. So automatic merges are off, and one thread both merges and rewrites segments
after an erasure; a concurrent merge could otherwise copy the text again.

The worker's share of the nodes' CPU time (optimized debug build, load over 100, one run each): 0.16 of 12.5 s in
`fleet --threads 600 --uploads-per-second 1000 --duration-s 20`, and 0.03 of 0.73 s in `storm --replicas 20 --deltas 20000`. That omits the
node's own work for the index, and the indexing that follows when the threads are quiet. Latency with and without the index was not compared.

## Queries at 1M threads

A temporary test filled one index with synthetic threads (one prompt of 20 Zipf-distributed words and one file each; 631 MB), and ran
200 queries of each kind in process. The load was 100 to 140 and differed between the columns, as the unchanged rows show.

| Query, p50 / p99 ms | First version | Final |
| --- | --- | --- |
| One word (unchanged) | 7 / 159 | 2 / 40 |
| Word, path and time (unchanged) | 8 / 133 | 3 / 54 |
| No filter (unchanged) | 32 / 181 | 36 / 79 |
| Word and `--prefix PROJECT/`: a range of names, then the project's key | 261 / 586 | 3 / 43 |
| Files for a commit: any line selects, then only rare lines | 58 / 147 | 0.5 / 0.8 |

## Matching commits

`commit-links --fresh-clone` on 100 commits of psf/requests, in characters:

| Version | Right | Unlinked | Wrong |
| --- | --- | --- | --- |
| Each character must be older than the commit | 189 | 23,464 | 438 |
| The version must be older too | 39,744 | 65 | 199 |
| Imported text that a thread moved also competes | 39,744 | 65 | 0 |

The first version passed every scripted test. The replay showed the wrong guess: a decoy's checkout later pulls the merged commit, its own
text keeps its origin, and so it holds exactly the commit's file with characters that are old enough.

The rule that a commit must have two thirds of a thread's lines was not tuned. It trades links after a reviewer's edits against links from
hand-written text to an abandoned thread.

## Commits outside the development set

First results, as right / unlinked / wrong characters: cargo 89,380 / 0 / 0, git 1,583,969 / 0 / 0, and requests at `HEAD~400` 14,253 / 2,348 / 0,
which is 85.9%. There, one task restored lines of a lock file that another had removed 61 commits earlier. Their origin was the earlier
thread's import, so the index gave no cause. Naming the restoring edit gave 16,876 / 208 / 0, or 98.8%.

A further range, requests at `HEAD~700`, then gave 39,123 / 33 / 31. The wrong characters are in three lines of a changelog, and go to the
task's decoy. The first guess, that the task's thread had those lines as kept or moved text, was wrong.

## Uncommitted lines in the merged thread

The replay writes a teammate's line of 26 characters before it starts the next thread, so that line is recorded in the previous one. If this happens
in the second of the commit, the thread has 34 committed characters and 26 uncommitted ones. The rule of two thirds then removed it from the
candidates, and the decoy, with 31 and 8, had no competitor. The replay depends on timing, but any partial commit has the same effect, and a test reproduces it.

| Change | Wrong link that it removes |
| --- | --- |
| The rule of two thirds applies after the comparison | The merged thread was dropped, and a similar one won. |
| A thread cannot lose to an inexact one that wrote less of the commit | The merged thread passed the rule, but lost by its uncommitted lines. |
| No link if a tied attempt at the same change has the character from git | Old text that only the unmerged thread rewrote. |

The first two turn the link into `unknown` with both candidates. Not built: indexing the version before each edit without a known cause, which
would make the replayed case exact. A formatter's edit that is recorded after the commit would then make the formatted version too new for that commit.

Requests at `HEAD~700` then gave 39,123 / 64 / 0 twice. A rerun of the old build missed the race, and gave 39,195 / 0 / 0. The cost at `HEAD~400` is
17 more unlinked characters: 16,860 / 225 / 0. The three changes were measured only together.

## Repeated lines

A new range, requests at `HEAD~550`, gave 76,721 / 4,223 / 943. Of those, 93 went to a decoy. A commit changed only whitespace in a line, and the diff
paired the `---` above it with an earlier `---` of the merged thread. The remaining run was too short to count, but the decoy had changed
its first `---`. Runs are now extended over equal neighbors before they are judged. Two runs gave 76,758 / 4,222 / 850 and 76,723 / 4,255 / 850,
so 93.8% is right. The unlinked characters are not diagnosed.

The 850 are in `hacks.html` (736) and `appveyor.yml` (114), whose text was removed and later restored. They name the tasks that first wrote it. For
`hacks.html`, blame inside the restoring thread was checked, and gives the same origin. The oracle knows only moves within one task, and was not changed.

## Through the command line

Blame ran git four times in a row. It now finds the root itself, reads both versions of the file concurrently, asks only the shards of
the messages, and is answered by a thread of normal priority. The load was too uneven to measure any of these: the overhead over `git blame` was 25 ms at p50 at a load
of 86 before, and 29 ms at 147 after. The target of 25 ms at p99 is missed. Not tried: connecting during `git blame`, and one `git cat-file --batch`.

`--other-threads 1000000` did not finish within its timeout of 530 s on 32 cores, so that size is still measured only in process. The worker takes about 0.4 ms
of CPU time for each small thread.

## Keystrokes

Recording everything that a person types and deletes before a save would upload a password that went into the wrong window. So only
corrections of up to 5 characters are kept.
