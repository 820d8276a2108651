# Where the branch of a git worktree starts

## Problem

A subagent's worktree started at the thread's import, and its first scan recorded every commit since then as a git change. The thread's own
committed edits thus existed twice, with different IDs, and a deletion, rename or mode named only one copy. Rules in the merge by path repaired
some topologies. In a comparison of 112 random histories of an owner, a guest, forks and worktrees with git's merges, 12 still differed.

## First design: search by content

| Option | Result |
| --- | --- |
| More rules for the base | The rule of [another checkout's commit](bugs/merge_of_sibling_worktree_revives_line.md) fixed three scenarios, but 11 of 112 histories with copies still differed. A sync has no repository, so no such rule helps a guest. |
| Start at the parent's head, and let git delete the uncommitted edits | Not built. No operation undeletes, so each merge would replace the parent's uncommitted text by copies. |
| Start at the parent's latest version whose changes are all in the commit | Chosen at first: 0 of 112 differed. There is no such version if the commit omits an earlier edit, so the first option stays for that case. |

The search removes the latest change of each differing file, with its descendants, up to 256 times. The commit is the merge base of the two
`HEAD`s, so a teammate's commit that equals an undone edit is not matched. A git change without files after the fork marker names the commit.
Release 0.3 reads it as an ordinary git change.

### What it broke

The old and the new binary ran 157 random histories with commits, stashes, resets, reverts, amends, `git merge` and exports. They differed in 15,
and the new one was worse in 5:

| History | Repair |
| --- | --- |
| The parent created, committed and removed a file. The search missed it, because neither the import nor the head had it. | Every path that a file has had is compared. |
| The worktree reset the commit, an older fork merged it, and the owner merged the fork, which deleted the commit. | A side that received the start and its reset in one merge never had those changes, so the base loses them. |
| A worktree with a copy of a later commit merged one that started at a version, which revived a line. | That version is the base if the target has its commit. |
| An export after an amend dropped a deletion. | Exports ignore the record of the start, as the parent has none. |
| The worktree reset the commit and merged `main`, which did not bring it back. | The base follows a target that drops the commit. It [failed](bugs/reset_worktree_misses_commit_of_parent.md) if `main` had no later delta. |

In a longer run, that last rule also applied to later merges, and so revived a file that the worktree had removed again. It now applies only to a
write that no merge of the source has followed, and not to the target's own writes because of a worktree that it has merged.

A model that checked the change found three more regressions: [discarded edits](bugs/worktree_inherits_discarded_edits.md), since which the search
continues to the earliest version with the same files, [sparse worktrees](bugs/sparse_worktree_merge_removes_files.md) and
[the subject of an export](bugs/worktree_export_has_earlier_subject.md).

## Second design: commit records and overlays

The search left seven open bugs, of two causes. It guessed a commit's version from content, which an undone edit defeats. And where no version
had exactly the commit's files, the worktree recorded its position as an edit: git deleted what the commit lacked, or inserted the
committed edits again.

Now a scan writes a record for each commit that the checkout has created, and the branch starts there. That version may have more than the commit.
The difference is an overlay, which is never a delta. The search and its limit of 256 changes are deleted. Eight scenario cases that were expected
failures pass.

| Question | Options | Choice |
| --- | --- | --- |
| What an overlay stores | Its hunks, shifted at each edit; the commit's files; only its path | Only the path. The branch's file is the three-way merge of the disk's and the start version's, over the commit's, so nothing can drift. Stored text would escape redaction. Cost, from reading: three git processes for each read of an overlaid file. |
| Where an overlay is recorded once an edit touches it | At the start version; at the current base | The current base. The start version was built first: a merge without the repository recognizes that position. But the change is then concurrent with the file's earlier edits, and the merge by path ordered it before them. After `git rebase`, it revived a line that the parent had deleted (`the_work_that_git_leaves_in_the_source_is_merged`). The change now repeats the start's git record, which identifies it anywhere. |
| An edit that equals the overlay | End the overlay; record both | Record both. Otherwise a worktree that pops the parent's stash has no change of its own, and the merge keeps the parent's deletion. The overlay ends silently only if a commit of both `HEAD`s has it. |
| Causes of an edit beside an overlay | Find them in the branch's text; in the disk's, and shift them | The disk's. With the branch's, an `Edit` whose old text spanned the overlay was only `inferred`. |
| Positions for blame and comments | Shift them; record the overlay | Record it. A line that only the commit has needs characters in the thread anyway. Cost: that file's merge writes copies. |
| Export | Remove the overlay from the exported file; add it to the base | The base. The other reverts the lines if the worktree has since received and committed them. |

Wrong guesses:

- That the search had one user. It also told whether a target had another checkout's committed edit, and without it
  `merge_of_sibling_worktree_revives_line` failed. Commit records answer that now.
- That the merge by path needed no change. It takes a git write that returns to an earlier version of the source for an undo. The versions before
  a recorded overlay were never on disk, so `git stash pop` of the parent's stash was dropped from the merge until they were excluded.

A throwaway script compared `cdg merge` with `git merge-file` on random histories of a parent and one worktree: edits, partial commits, stashes,
resets, rebases, merges and blame, with the worktree at `HEAD` or `HEAD~`. In 1,700 histories, no file differed outside a conflict, and no conflict
was extra. Release 0.3.1 had none in 400 either, so this shows only that single merges have not regressed. Its bugs need a third party.
