# What a hold protects, and for how long

## Problem

The first holds had three gaps and one excess. Protection ended with the thread, although an editor's buffer does not. A committed squash merge
without a label reached the other directories. A cloned machine stayed the owner. And one engineer who merged forks met a needless hold in 4 to 5% of edits.

## Later threads

| Option | Result |
| --- | --- |
| Mark the uncommitted changes of a file as received in the next thread | The first version. Committed text is part of the import, so it stayed unprotected, and own lines of that file became protected. Deleted. |
| Copy each file's history into the next thread | Not built: it would store deleted text where no redaction reaches it. |
| Protect only whole received hunks in later threads | Not built: it loses a line when the stale buffer types the start of the same block. |
| Name the earlier threads for each path, and read their stores | Chosen. A diff maps each history onto the current base, and the gate applies its usual rules to each. |

No evidence shows that every older buffer is closed, so any end is a choice. Protection lasts while the thread's store does: 14 days after its last use,
and longer while it is unacknowledged. Without an end, every line that a teammate ever wrote would need a proof. A store that cannot be read holds the edit.

A thread's first scan was exempt at first, which [published held changes](bugs/new_thread_accepts_held_change.md). The gate alone does not fix that:
the import lacks uncommitted received text, so its deletion is no change, and an accepted deletion of committed text would be held again. So the thread first
records the published version of each held file, and a file that equals the previous thread's published version undoes nothing. A first version
lost held removals of files, which later scans allow; the first scan now holds them.

## Whose change a merged fork is

A directory that merges a fork has asked for its text, and the fork's branch keeps it. Treating it as local would bring back
[the oldest loss](bugs/stale_save_deletes_merged_work.md), because the merge still writes under an open buffer. So such text is *requested*: protected against
what may be a stale save, and otherwise like the directory's own. Earlier threads count the same way. Two changes are no lossy save:

- The removal of a file, unless another takes its path. The first version missed that exception, which a test of `mv other target` showed.
- A labelled change whose replaced file, with all protected changes, is in `HEAD`, a new commit or a new stash. If the label is wrong, the disk
  has only a blob of git's, `git status` shows it, and one git command reverses it. A teammate's text in the same thread never depends on a label.

`git restore` and `git reset --hard` of uncommitted merged text stay held. Saving an unmodified buffer by a rename, followed by `git status` or
`git reset`, leaves the same index and reflog, and git has no copy of the text. The index's birth time would tell them apart only by less than a timer tick.

| `cdg-bench commit-links --forks`, psf/requests, 100 commits | Edits | Holds before | Now |
| --- | --- | --- | --- |
| `HEAD~550` | 434 | 23 | 0 |
| `HEAD~700` | 303 | 13 | 0 |

The hold had masked [a bug of the merge](bugs/merge_after_second_rename_and_restore.md).

## Formatters

A formatter that reverses a teammate's whitespace looks like an unmodified stale buffer, and indentation can have meaning. But a save that changes only
whitespace can be stale only if its buffer had today's words. So the received changes that precede every version with those words are exempt.

| Rule | Result in the gate's model: two teammates with its formatter |
| --- | --- |
| None | 4.1% of edits start a needless hold (10,000 seeds) |
| Exempt a change if the file without it and its descendants has other words | 3.3% (2,000 seeds), and **wrong**: seed 6000546 of the repetitive text lost a moved blank line, because a later change undid an earlier one |
| Exempt what precedes every version with the same words | No loss. Without baselines the rate is 2.28%, against 2.27% for the wrong rule. |
| Also skip a baseline if the reformatting does more than return to it | 2.6% (2,000 seeds). Git alone never leaves such a file. |

The model's limit of 3% now includes its formatter. On the binary, `cdg-bench commit-links --teammates 30` replays 200 commits of psf/requests in 778 edits:

| Protection | Needless holds |
| --- | --- |
| Ends with the thread, and no rule for formatters | 10 (1.3%) |
| All earlier threads, although the commits span months (with the wrong rule above) | 31 (4.0%) |
| Earlier threads, pruned every 28 days of commit time | 14 (1.8%) |

Pruning by commit time was added to the benchmark after the second row had missed the target of 3%. That row is what a pair gets that makes 100 commits in 14 days.

## Committed merges

`git commit` deletes every trace of `git merge --squash` and `git cherry-pick -n`, so an edited result is a twin of typing those lines, and both are held.

| Evidence | Result |
| --- | --- |
| Every change that is committed before a scan | Rejected: `git commit -a; cdg sync` is how people without a watcher work. |
| A new `ORIG_HEAD` | Rejected by reading: a `git merge` with nothing to merge writes it too, and `git cherry-pick` does not. |
| A line in common with a commit that `HEAD` lacks | Chosen, for a file with a new inode. Loose commits count, so a deleted branch does. It runs only while another directory follows the branch. |

Counting each removed line held an unrelated edit of a line that another branch had also edited. A block of that branch now counts by its added lines, if it has any.
A merge of a packed commit that nothing names, or of only whitespace and punctuation, remains an ordinary change, like `git apply`.

## Cloned machines

A delta carries no directory ID. An earlier attempt rejected a tag in the actor ID, because too few random bits would remain. That overlooked that
a writer skips the actors which its graph has. Half of an actor is now a keyed hash of the other half, and a stranger's actor matches once in 2^32.
A marker on a side branch with each upload was the alternative; it would double the number of actors.

Both machines are identical, so the directory that *downloads* the other's delta leaves the branch. Becoming a guest and following would let a
`git clean` in the clone delete the original's files.

`record/location.rs` was expected to go away, and stays. Without it no checkout's files would change, but a snapshot whose first upload is a `git stash` would
take the branch from the original, and clones without git would follow it. The device, machine ID and adapters identify most copies before they write.
