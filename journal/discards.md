# Discards that git does not label, and what git has saved

## Problem

Eight open bugs lost text, uploaded a private file or gave a wrong answer. They had four causes:

| Cause | Invariant | Bugs |
| --- | --- | --- |
| The owner took "no follower is known" for "nobody follows" | A change that git may have made reaches no other directory without a decision | [1](bugs/discard_reaches_new_follower.md) |
| A discard was recognized only by its exact result | Shared uncommitted text of which a replaced file keeps nothing is discarded | [2](bugs/cleaned_rename_removes_shared_file.md), [3](bugs/rewritten_discard_is_shared.md) |
| A scan read only the commits that a reference has | A scan reads every tree that git has saved from the disk since the previous one | [4](bugs/unscanned_edit_in_git_is_not_recorded.md), [5](bugs/popped_private_file_is_recorded.md) |
| The recorder's own writes counted as a user's | Writing a change again changes neither its cause nor a conflict | [6](bugs/copy_gives_held_text_to_call.md), [7](bugs/removed_file_returns_in_copy.md), [8](bugs/stale_save_after_concurrent_rename_loses_prompt.md) |

## Unknown followers

No download proves that nobody follows: a guest may join just after it, and one without the write role never announces itself.

| Option | Result |
| --- | --- |
| Always hold | Not built. A lone engineer would confirm each removal of a scratch file. |
| Hold until a download shows no follower, and then accept | Not built. `cdg fork` and `cdg export git` would omit the change meanwhile, and offline that has no end. It misses readers. |
| Mark the change by a git record, or by an accepted hold | Not built. Merges and exports read git records, and either would be in a lone engineer's log. |
| Mark it on a side branch | Not built. The mark could arrive after the change. |
| **Mark it by the tag of its actor, and stop followers before it** | Built. Each delta carries the mark, and no format changes. |

The mark alone made guests leave in 6 of 666 tests, in which the owner had removed or rewritten a file before its first sync after the guest had joined.
So `cdg sync` now keeps such a change in the spool until it has downloaded, which gives a hold. A follower also ignores a marked change
whose result it already has, such as the removal of a file that never reached it. Only another command, or a reader, still causes a departure.

The cost is that a lone directory now reads git's baseline too.

## Discards that are written again

The gate held a rewritten block only if the save replaced *every* uncommitted block, and never in an uncommitted file. Each block now counts alone,
and an uncommitted file has the empty baseline. That held `echo 2 > counter` after `echo 1 > counter`, so the scan records more evidence:
a file that has kept its inode and birth time was not written by git.

| The gate's model, from seed 300,000; every save replaces the file | Before, 2,000 seeds | Now, 1,000 seeds |
| --- | --- | --- |
| Two teammates: needless holds | 2.58% | 2.91% |
| The same with an editor plugin | 0.91% | 0.99% |
| One engineer | 0.03% | 0.03% |
| Three hostile directories: shared discards with another write, per 1,000 seeds | 11.5 | 7 |

## Notices of replaced content

A rewrite that keeps a word was still shared in silence. [Its bug](bugs/rewritten_discard_is_shared.md) shows that every save by a rename is its twin.

| Option | Result |
| --- | --- |
| Hold each such save | 5.0% needless holds in the prototype, against a limit of 3% |
| Record that git has run, by access times | Not built again. `git apply` needs no repository, and the earlier design had to set a future time on git's files. |
| Let each follower notice that uncommitted lines are gone | Not built. It cannot know whether the writer's inode changed, so it would also list each save in place. |
| A message for each such save | Not built. It would be in the log of a lone engineer. |
| **Publish it with a tagged actor, and list it wherever a file loses those lines** | Built. No hold is added, and no format changes. |

The notice first had only a `cdg restore` command, which [discarded later edits](bugs/notice_command_discards_later_edits.md). Its version is the follower's base joined with the parents of the change, so it keeps the follower's own earlier edits.
A follower that never had the lines gets no notice. In the gate's model (1,000 seeds from 300,000, where every save replaces the file and every follower has the lines),
two teammates get a notice for 2.24% of edits, or 0.58% with an editor plugin. Their needless holds stay at 2.91%. No discard is shared without a notice, also among three hostile directories.

A marked delta lacks its directory's own tag, so it does not reveal a cloned machine; the clone's next other delta does.

## What git has saved

A dropped stash has no reference and no reflog entry, but its objects are new. After git has run, a scan lists the loose objects that are newer than
the previous snapshot, which takes 256 `stat` calls, and those of a new cruft pack. A stash is a commit whose second parent is git's "index on" commit.
Labels still use only the listed stashes.

The index is read like a commit. A blob counts only if its file has changed since the previous scan, and neither that scan, this one nor the
previous index had it, so `git add -p` of a scanned file creates no branch.

A redaction used to omit a whole stash. A saved file now gets what a scan would have given it: placeholders, or else it is omitted where a file on disk would be quarantined.

## Wrong guesses

| Guess | What showed that it was wrong |
| --- | --- |
| Any duplicate in a revived file ends its conflict | Three scripts passed without the fix. The engine deletes a duplicate as a merge's write, unless one side already has both copies. |
| A copy can adopt an inherited hold that a teammate has accepted | Seed 15367 doubled a line: the copy and its original recorded a pending edit against different bases. |
| It can then write each of them again | Seed 2196 doubled a file, so an accepted creation is adopted. A hold that only forks the original's would need neither rule, and was not built. |
| A stale save finds its origin in the renamed file | The scenario still failed. It passes with the version at the old path. |
