# Checking working directories against a ledger

**Problem.** Working directories infer what git and agents did from the disk. Their tests covered one command at a time, and a
first random test only inserted lines, without kills, watchers, filters or renames.

**Method.** `random_workflows` drives three or four real checkouts for 40 steps. Each line is unique, so the ledger needs no model
of git or of merging: it accepts whatever git writes, and checks only what cdg changes afterwards. A full model was not tried.

| Finding | Cause | Change |
| --- | --- | --- |
| Garbled lines in 15 of the first 33 seeds | `mv a b; echo x > a` was recorded as a copy and a rewrite, so concurrent edits landed inside the new text | A file with unrelated content can be either end of a move |
| Doubled lines after that change | The new file lacked a recent remote change, and so looked like a stale buffer | Moves are found before bases are selected |
| A removal reached other checkouts | `git clean` was recognized only if it removed every untracked file | A running call's command counts, and so does a git directory that is older than the access time |
| A restore reached other checkouts | A commit before it, or a rename after it, hid it | Compare content, not paths |
| Doubled lines in 9 of 245 seeds | A checkout and its copy both record the pending edits. Duplicates were deleted only between the local and all received changes, and only if the whole region was equal. | Merge received tips one at a time, also when a guest leaves; delete equal first insertions |
| A person's line led to a shell call | The call's hook had not scanned the file | Such a call causes only text that it states |
| A line lost its prompt in an autostash conflict | The conflict was not recognized as git's, and it reordered two lines | Ask git for unmerged paths; accept short moves within the file |

**Wrong guesses.** Two lost links looked like a race with an open file, and were deterministic. The first rule for equal insertions
would also have merged equal replacements of two adjacent lines, which loses one. It now does nothing if both sides delete there.

**Planted bugs,** with 10 seeds each:

| Bug | Failing seeds | Report |
| --- | --- | --- |
| Stale buffers are not recognized | 1 | Lost |
| A reused path is no move | 5 | Doubled, deletion lost |
| A file is recorded while it is open | 4 | Doubled |
| A call that writes a filtered file is not withheld | 2 | Leaked |
| The first candidate call always wins | 9 | Wrong prompt |
| A guest records git's changes in the shared branch | 0 | Probably because other checkouts still leave a branch at a foreign git record |

One report was the ledger's own fault. A sync that is killed in the middle of a move, and then `git stash`, leaves both paths, as
an uninterrupted one does. The ledger took the second for a doubled file, and now accepts one more copy of a line that was absent when git ran.

**Stale saves.** Seed 3238 lost a remote line. A save counted as stale only if the sizes of three line diffs added up exactly, but
histogram diffs are not minimal, and align a moved line differently in each. The rule now compares hunks and the lines that are new to
the file. A minimal diff was not tried, because it would not help where both sides insert a closing brace or edit one line. A review
found two more losses of this kind: no older version was remembered for a checkout that was killed, or that wrote over 64 files.

**A rename after `git clean`.** Seed 540786 lost a file. Any creation in a scan ruled out a person's `git clean`, so its removals
reached other checkouts. A creation with the exact old content of a committed path is now explained as that path's move. Other
creations still rule it out, because a scan has only hashes of the removed files and cannot recognize an edited move.

**A copied checkout.** Seed 3063 failed. A copy uploads an edit that was pending in the original, someone moves that line to another file,
and then the original records the edit too. The first copy is deleted by then, so the second is not recognized, and the line is doubled.
Matching deleted text as well would also delete an equal line that someone wrote independently, which is worse than a doubled one.

## A sweep of 1,800 seeds

On 745be70, 1,793 seeds passed. Seed 540786 lost a line, because a rename after `git clean` made the clean count as `rm`; b1fa686
fixes that. The other six had these causes; [duplicate-edits.md](duplicate-edits.md) has the design for the first two rows.

| Seeds | Failure | Cause |
| --- | --- | --- |
| 520684, 531089, 521061 | A doubled line, or a deleted one that returns | A copied checkout records a pending line again after its first copy was moved or deleted |
| 520818 | A doubled line | Two checkouts move lines of one file at once, and both diffs insert the same line |
| 530645 | An agent's line has no recorded call | The origin search knew a file only by its current path |
| 540886 | A doubled line, in one run of six | Not found: it passed nine runs before any change. The first two rows of the next table fit its steps. |

## A stricter ledger

The ledger now checks that the checkouts of one branch are equal, that all of them and a new clone are equal on `main`, that nothing is
left to upload or write, and that nobody leaves `main` before git can have written a file. It no longer accepts two copies inside a
conflict, scans after every rename or before every deletion, or skips a stale save of a renamed file. At first 4% of the seeds failed.

| Finding | Cause | Change |
| --- | --- | --- |
| A doubled file | A scan took the removal of a moved file while its new path was open, or overlapped the rename | The related changes wait, and an overlapping scan is repeated |
| A doubled line | The bases of single files were joined without a merge check | They are reconciled like received tips |
| A lost link | A paste was recorded before its cut, which had another base | All removals of a scan are indexed first |
| A lost line | `git restore` and then a save of the same text hid git's write | The time in git's index counts as evidence |
| A lost line | A stale save that moves a line was closest to a version before that line | The four closest versions are tested |

Waiting for one scan was not enough, because two hooks can each meet an open file. Recognizing a moved file by its creation time failed,
because a save by rename replaces it. Delaying every change made `blame` miss an edit beside an open log, so commands delay only removals.

**What it still exempts,** because the disk holds no evidence or git gives the same result:

- It scans around the deletion of a line that may be a remote change. With another edit, that has the bytes of a stale save.
- It scans before a person's partial `git clean` that follows another listing, and between a rename and a git command that writes files.
- It moves or deletes each line, and renames each file, once. It makes no edit within a line.

## Stale saves and `git clean`, again

Older bases were in the recorder's state, which every write saves, and so were limited to an hour, 64 files and 8 versions. They are now
rows of the capture database, written with the checkout journal. That also replaced the separate lists for large and for killed checkouts.

Access times were considered as evidence for stale saves, and not built. An unread file does not prove a stale save (`echo on > flag`),
any `grep` makes a file read, and a save by rename discards the time.

For `git clean`, the recorder now pairs removals with creations, since it has the content, so a new file no longer rules it out.
`git status; git clean -f a` and `git status; rm a` differ only in the time of the last git command. Under `relatime` a file records
every access only while its modification time is later, so that of `.git/config` is kept in the future.

A future time on a user's file has a cost: `tar` warns when it extracts it. Two alternatives were tried with git 2.47, and neither avoids that.

| Alternative | Result |
| --- | --- |
| A past access time on `.git/config` | It records `git status`, and keeps that value after the following `git clean`. Every file of the git directory that `git clean` opens is also opened by `git status`. |
| A file of cdg's own, named by `include.path` | It records each command, but needs the same future time, so `tar` still warns. It also changes the content of the user's configuration. |

A second reading tried each git command with a move and an edit before one scan. Six of ten such scripts changed the other checkout,
because only equal content, or a path that `HEAD` changed, connected the two paths. A scan now pairs them with the recorder's rename matcher,
and the recorder judges the pair like an edit in place.

## Open failures

On 8c5af2f, 7 of the 2,000 seeds from 900000 failed.

| Seeds | Check | Finding |
| --- | --- | --- |
| 900025 | Doubled | A copied checkout received a file that git restored in the original, beside the same file under its new name. It repeats. |
| 900985 | Lost | After `git stash -u && git stash pop`, a guest left the shared branch between the two halves of a move. The line is on its disk and its own branch. It repeats. |
| 900306, 901054 | Doubled | Each passed when run alone. Not diagnosed. |
| 901589 | Lost | A checkout was copied between a `git clean` and its next scan. The copy stayed on the shared branch, and the owner's files were removed. Probably the copy lacked the access times. It repeats. |
| 901411; 901851 | Doubled; not linked | Both repeat. Not diagnosed. |

## A ledger without exemptions

With holds, the test no longer scans around a deletion, before `git clean` or after a rename, and it may change a line or a file any number of
times. It gained editor buffers of any age, removals, proven replacements, moves of private files, three git commands that leave no label, and power
losses. A power loss truncates a file, and runs the next command under another boot ID in a mount namespace. The simulated user accepts or drops holds at
random, and only the lines that the hold's patch shows count as that user's decision. The new actions changed every seed, so the five seeds that
were kept as regression tests are now scripts.

A seed costs about 6 s of CPU in a development build, most of it in starting processes. The first 230 seeds on the new recorder found these bugs:

| Finding | Cause |
| --- | --- |
| A remote edit silently undid a held removal | An edit wins over a concurrent removal, so the hold had no difference left, and ended |
| A hold brought back text in another file | It was merged with a version that had git's change of that file |
| A copy's edits revived a removed file without a conflict | Its second spooled edit was recorded on the version that it had downloaded |
| A copy's edit or removal went to the wrong file after a remote rename | It downloads first, and then compared the path with the new file there |
| A moved line lost its prompt | Its deletion was held, and so was no origin |

With those fixed, 4 of the 85 seeds from 1000 failed, and none by a lost line or a leak. One was the ledger's fault: a line returns to a copy that
dropped it if the original has recorded it too. Two bugs are open: [a copy's rename](bugs/copy_misses_rename_with_reused_path.md) (1065)
and [a lost link](bugs/held_move_loses_prompt.md) (1035, and seed 18). In seed 1010 a hold stayed open that no directory listed as its own, after
a killed sync and the acceptance of a held removal. It passed twice on a later commit, and is not diagnosed.
Seed 45 resurrected a line in three of four runs before the last of those fixes, and in none of five after it; its cause was not established.

Of the next 229 seeds, from 2000, 13 failed:

| Seeds | Check | Finding |
| --- | --- | --- |
| 2021 | Lost | [A silent loss](bugs/copy_publishes_held_truncation.md), which is open |
| 2077, 2187, 2208 | Lost | The ledger's fault. A fork's edit was merged into a file whose removal was held, and it expected the line on disk. |
| 2172 | Resurrected | In a copy. Not diagnosed. |
| 2032, 2109, 2196, 2227 | Doubled | Not diagnosed. The first two follow a rename. |
| 11254 | A stash labelled the cut of an unscanned move as git's | A removal and an insertion in one scan are a move |
| 2024, 2041, 2155, 2199 | Not linked | Not diagnosed |

The ledger itself was wrong four more times. Each report concerned a conflict or a hold that the user saw: a dropped half of a move doubles the line,
git can create a file anew beside one that a conflict revives, a revived file has its last recorded lines, and an agent's git command does cause what it restores.
A hook that looped forever after the move of a filtered file was seen once, and not again after the old rules for private moves were deleted.

## Shrinking, and the second audit

A step now starts at a recorded position of the seed's random stream, so any subset of steps can be replayed, and no seed has changed.
The shrinker removes runs of steps while the same check fails. It reduced twelve seeds from up to 40 steps to between 3 and 10, in 7 minutes on 8 shared cores.

Four seeds on four threads, single runs on a busy machine, with the directories in `/dev/shm`:

| Setting | CPU per seed |
| --- | --- |
| None | 5.3 s |
| Transparent huge pages off | 5.1 s |
| Four cores, by `taskset` | 3.9 s |
| Both | 3.7 s |

One seed starts about 450 programs, and two thirds of the time is the kernel's. The affinity helps because each `cdg` sizes its thread pools by it.
The cluster takes under 6%, so sharing it further gains nothing. Wall time was lost elsewhere, to [reads of `/proc/locks`](paused-processes.md).

| Seeds | Cause | Invariant that the fix restores |
| --- | --- | --- |
| 2172 | A copy's hold was compared with the branch by path | A hold ends by itself only if the branch has its change |
| 11221 | Deleting duplicates merged the branch into a held removal, which revived the file | The same |
| 10466 | Removing a file published its held truncation | A later change of held lines is held |
| 10103 | A rename hid git's baseline from the gate | Git changes no teammate's file |
| 2196, 10601 | A superseding hold wrote again what a teammate had just accepted | A file or line on disk is written once in all holds |
| 10425, 11285 | A hold and a copy's recording of the same line or file were never reconciled | A hold is reconciled like any local change |
| 1065 | Bases were selected before renames | A base belongs to a file |
| 2024, 2041, 2199 | A renamed file whose path was refilled became a copy without origins | Text keeps its origin while its inode does |
| 18, 10643, 10744, 1035, 11018 | The index of origins described the base or a path, where the text was in a hold or another file | The index numbers the lines of the version that it names |

**Wrong guesses.** The misplaced line of a copied function was blamed on two diffs that differ. They were equal; the rule that the first copy of each line stays was wrong.
Keeping the later copy wherever it has an extra line can form a cycle among three recordings, which would delete all, so the rank is the line's offset in its own delta.
The first reconciliation of a hold wrote at a version that its branch lacked, and failed three syncs in 270 seeds.

**Seeds 45 and 1010** passed in both runs that were made. Their dependence on timing is not explained.

The audit narrowed these allowances:

| Before | Now |
| --- | --- |
| Accepting an insertion or dropping a deletion allowed a double, and any later resurrection on every disk | A double only if an action wrote the line again. A dropped deletion returns once, on the disks that removed it. |
| A line that a power loss removed could return any number of times, and be doubled | It returns once |
| A stale save could remove own or committed text that a teammate had moved | It cannot |
| No disk was checked for a line that two checkouts moved | One must have it at the end |

New seeds then reached twins, for which the ledger now accepts the outcome of the other twin:

| Seeds | History | Its twin |
| --- | --- | --- |
| 2032, 2109, 2227 | A rename, and related text at the old path, before a scan | An editor's backup: the lines are copies |
| 2155, 11013 | A stale save of text that the same directory moved, or a rename of a stale save | A person's copy, which is new text |
| 10098, 10142, 10785 | A hold shows a line that a stale save, git or a copy's original also wrote elsewhere | Two writes |
| 10278, 10747 | An unscanned rename, then `git clean` | `rm` of own or committed text |
| 10419 | An unlabelled git command, and a save in the same block | An edit of own text |
| 11108, 11465 | The same command in an owner that has not heard of any follower | An edit by a lone directory |
| 12053 | A copy discards a pending line, which its original then shares | A teammate writes it |
| 13070 | A copy renames two files and reuses one path, with no inode as evidence | `cp`, and a rewrite |
| 13089 | An unlabelled git command refills a path that its directory has vacated | A new file |
| 10481 | A deletion and a removal in one scan, and a conflict that revives the file | The removal alone |

The allowance for seed 10035, an unscanned rename before `git stash -u` and `pop`, is no twin. It stands for [an open bug](bugs/stashed_rename_becomes_copy.md).

| Seeds | Build | Finished | Failed |
| --- | --- | --- | --- |
| 10000.. | First fixes | 143 | 5 |
| 10150.., 10200.. | The same, with 2196 | 151 | 2 |
| 10400.. | The same | 399 | 10 |
| 11000.. | With the first reconciliation of holds | 277 | 10 |
| 11400.. | With the second | 96 | 1 |
| 12000.. | With removals repeated first | 174 | 1 |
| 13000.. | The code of 4f2633cf | 204 | 2 |
| 14000.. | The code of 7d07137d | 158 | 1 |

Seeds 14046 and 11018 are [reviewed below](#review-of-the-allowances).
Each other failure is in one of the tables above, or open: [11179](bugs/copy_gives_held_text_to_call.md) and [11151](bugs/removed_file_returns_in_copy.md). Seeds 10055, 10760 and 11149
passed on a later build, without a diagnosis of their own.

It still makes no edit within a line; the [gate's model](gate.md) does. It allows any checkout's stale save to remove committed text.

## Review of the allowances

A model that wrote none of them switched each allowance off alone, on a652ecd2, replayed its seed, and read the history. It also ran short scripts
for the histories that an allowance covers beyond its seed, most of them on 7d07137d. Four allowances stand for open bugs, so **the ledger does not yet pass without exemptions**.

| Allowance | Seed | Verdict |
| --- | --- | --- |
| `announcement_route` | 11108, 11465 | **Hides [a loss](bugs/discard_reaches_new_follower.md).** The copy of 11108 had not announced itself when git ran, which is a twin. The allowance also covers a guest that had. |
| `is_renamed` | 10278 | **Hides [a loss](bugs/cleaned_rename_removes_shared_file.md).** A true twin of `rm`, but the outcome is silent. The seed needs this allowance or the previous one, and 10747 passes without this one. |
| `accept_rewritten_blocks` | 10419 | A true twin of a stale save of own text, with a silent outcome. It stands for [an open bug](bugs/rewritten_discard_is_shared.md), whose kind is `other` although the ledger reports a loss. |
| `has_new_inodes` | 13070 | **Hides [a missed rename](bugs/second_rename_in_copy_misplaces_edit.md).** No twin. |
| `rewritten_lines` | 10098 | Accepted. The disk shows its own stale save beside a revived file, with a hold and a conflict. |
| A dropped deletion adds copies | 10142 | Accepted. `git stash` wrote the line in one file, and the user's drop restored it in another. |
| `pending_lines` | 12053 | Accepted. The original wrote the line, and the copy receives it once. |
| A copy's pending rename | 10785 | Accepted. The copy's hold has one line, and an accepted hold of the original the other. Both a hold and a conflict are listed. |
| A renamed stale save | 11013 | Accepted as a twin of `cp`; it only inserts. In six scripts that scanned before the rename, the text stayed held. |
| Git refills a vacated path | 13089 | Accepted. The shrunk history has a removal, a new file and a concurrent edit, which conflict. Five scripts that only restored the file got a hold. |
| `has_ambiguous_cause` by diff | 10292 | An error of the test. The call's git command did write the line, whose count was unchanged. |
| Lines of a revived file | 10481 | Accepted by reading only: the file has a conflict. The seed passed three runs without the allowance. |

Several allowances are wider than their twins, which can hide other bugs. None was narrowed in this review.

- A `copy_count` above 0 also ends the check for resurrection, on every disk and for good. Four of these allowances raise it.
- `rewritten_lines` never expires.
- `is_renamed` and `accept_rewritten_blocks` last until the next sync, although a hook or a watcher may have scanned. The latter covers labelled commands too. Scripts for those cases lost nothing.

**Seed 14046 is an error of the ledger,** and still fails. It shrinks to `14046:5@56,14@107,15@112,17@122,18@127,19@129,22@155,25@167,29@192,30@199,40@258`,
which depends on a watcher's timing. A teammate's edit revives a removed file on the watcher's disk, and an agent there edits it before the next `cdg sync`.
A script of those steps showed `edit_remove` from the revival until that edit. The ledger reads conflicts only from `cdg sync`, so it misses this one.
It should also read those of a watched checkout before each action there.

**Seed 11018 is [a bug](bugs/stale_save_after_concurrent_rename_loses_prompt.md).** It failed in 1 of 31 runs, too rarely for the shrinker. In the kept checkout,
the unlinked lines were those that were concurrent with the rename. Ten scripts in which the line preceded the rename kept its prompt; with a concurrent line, all ten lost it.

## Seeds from 15000

The four allowances above that stood for bugs are deleted with [their causes](discards.md), and so is that for a stashed rename. A renamed file's lines may
still vanish by `git clean` only if they are committed. A guest may now leave `main` without a git command if the owner has removed something before its first sync.
The machine had a load of 60 to 165, so about 800 seeds ran, on five builds. **The target of 10,000 clean seeds is not met.**

| Seeds | Failure | Cause |
| --- | --- | --- |
| 15286 | Doubled | A copy refused every later base that had a conflict, also one that its disk already showed |
| 15367 | Doubled | A new bug: a copy and its original recorded a pending edit against different bases |
| 15532, 15697, 16006 | Resurrected | [A guest wrote its merge on the branch that it left](bugs/conflict_revives_discarded_line.md) |
| 15615 | Resurrected | The recorder read a file's time after a later write, so a copy shared its original's pending edit. The scan now stores the time. |
| 16024 | Lost | A copy took a git change for present, although one of its unchanged files lacked it, and chose a base after that change |
| 15017 | Left the branch | The owner's move of a filtered file was a discard before it had heard of its guests |
| 15727 | Lost | The ledger ignored a hold whose first path was no text file |
| 15680 | Not linked | [A swap out of a held file](bugs/swapped_line_loses_prompt.md), found later |
| 15751 | Resurrected | An error of the ledger, like 14046. A new fork showed a conflict that the watcher had downloaded but not yet written, and its edit resolved that. The ledger now reads a fork's conflicts too, and 6 of 6 runs pass. |
| 17044 | Not linked | [A move beside a held change](bugs/shared_move_beside_hold_loses_prompt.md). With the fix, 6 of 6 runs pass. |
| 17086 | Doubled | [Half of an edited rename is held](bugs/edited_rename_is_held_in_half.md), which is open, so this seed **still fails** |
| 18039 | Not synced | [A stale blocked file](bugs/discarded_update_stays_blocked.md), in one run of five. Another 64 seeds from 18000 passed. |

### Review of the changed tests

A model that wrote none of these changes read them.

| Change | Verdict |
| --- | --- |
| `has_early_removal` | A true twin of `git clean`, with a visible outcome. It was too wide: it ended the check for every checkout, for the rest of the seed. It now excludes the owner, and each guest once that has stayed on `main` after the owner's first sync. It still covers removals that are no discard, such as a move. |
| Four deleted allowances; `is_renamed` only for committed lines | Stricter |
| Hold patches filtered by file; a watcher's conflicts | Corrections. Each applies the old rule to what the user saw. |
| The gate's `rules.rs` case, and `a_committed_replacement_of_an_own_line_reaches_the_owner` | Accepted. The old inputs are twins of a discard and are now asserted to be held; new inputs assert the sharing. The cost is a hold after `sed -i` replaces all words of an own uncommitted block. |
| The stash with redacted text | Stricter: it also checks a fragment and a copy |
| The script for seed 11151 | Accepted. It asserts the conflict, where the old test only expected the failure. |
| Setups in `holds.rs`, `renames.rs`, `guessed_bases.rs` and `duplicates.rs` | Accepted: no assertion changed. The first two accept any hold of the owner, so they would miss a needless one. |

An owner's own deletions before its first download after a guest joined were run in 28 variants. Deleting a part of a block or committed text, editing a line and renaming
reached the guest. Removing a whole uncommitted block or file gave a hold after `cdg sync`, a hook or a watcher, and made the guest leave after `cdg status`.
A reader's git checkout leaves at each such removal. The guest is told how to return, and the owner is told nothing.

## Seeds from 20000

`CDG_TEST_BINARY` now lets the test drive an optimized build. That saves little: of a seed's 4.7 s of CPU under `perf`, 58% is the kernel's, and no function has over 5%.
It starts about 450 processes, and `cdg --version` alone took 3.6 ms. On a machine with a load of 60 to 175 the test got about two cores, and finished one seed in two seconds.
**The target of 10,000 clean seeds on one build is not met.** It needs about 10 core-hours, or 20 minutes on 32 idle cores.

| Seeds from | Build | Git | Finished | Failed |
| --- | --- | --- | --- | --- |
| 20000 | 314628cb | 2.39 | 915 | 0 |
| 22000 | With notices, withdrawals and the fix of 15680 | 2.47 | 354 | 1 |
| 24000 | a73546db | 2.47 | 502 | 2 |
| 26000 | With the fix of 24055 | 2.47 | 258 | 1 |
| 28000 | With the fix of 26176; a debug build | 2.47 | 259 | 1 |

| Seed | Failure | Cause |
| --- | --- | --- |
| 22030 | Resurrected | An error of the ledger. After an autostash, a copy's hold repeated a received deletion, and the user dropped that hold. A dropped deletion may now also return once on the disk of its own hold. |
| 24055 | Resurrected | [A move undid a held deletion](bugs/move_undoes_held_deletion.md) |
| 26176 | Leaked | [A copy lost track of a moved ignored directory](bugs/copy_uploads_moved_ignored_directory.md) |
| 24466 | Doubled | [Two recordings of a new file, in a conflict](bugs/copied_file_is_doubled_in_conflict.md), which is open |
| 28203 | Doubled | [A fork started from a head with both recordings of a new file](bugs/fork_doubles_copied_file.md) |

A model that did not write the allowance for 22030 accepted it by reading: dropping a held deletion is the user's request for that line on that disk, and it raises no
count of copies. It lasts until the line is seen there, so it would hide one later resurrection if the drop had not restored the line.

## Seeds from 30000

A model that wrote none of the earlier fixes ran these with three threads, on debug builds. **The target of 10,000 clean seeds is not met: 4 of 569 fail.**

| Seeds from | Build | Finished | Failed |
| --- | --- | --- | --- |
| 30000 | e01c9c73 | 186 | 0 |
| 31000 | A copy lists all its new files, which [was not kept](bugs/copy_without_times_uploads_moved_file.md) | 167 | 4, of which that change caused 2 |
| 32000 | A copy lists its older files, and a fork deletes duplicates | 216 | 2 |

Seed 28203 failed in 6 of 12 runs before its fix, and in 0 of 8 after it. The four seeds below also fail on e01c9c73, and **still fail**. No allowance was added.

| Seed | Failure | Cause |
| --- | --- | --- |
| 31075 | Resurrected | An error of the ledger. An accepted hold removes a file and renames another to its path, and a concurrent edit revives the first, with a listed conflict. The ledger finds git's removals only by path. |
| 31125 | Not linked | [A move after an autostash](bugs/move_after_autostash_loses_prompt.md), which is open |
| 32092 | Resurrected | Probably an error of the ledger, like 14046, but **not confirmed**. Concurrent edits revive a removed file, and an edit of that file directly after the start of a watcher resolves the conflict before the ledger has read it. |
| 32138 | Doubled | [Competing renames in a copy](bugs/competing_renames_double_file_in_copy.md), which is open |

## Seeds from 730000

The first row is an earlier run by another model. The others ran on four cores of a machine with a load of about 80. **The target of 10,000 clean seeds is not met.** No failure is a regression since release 0.4.0.

| Seeds from | Build | Finished | Failed |
| --- | --- | --- | --- |
| About 730000 | Not recorded | 191 | 1 |
| 740000 | f474dcea, optimized | 334 | 0 |
| 750000 | The same | 150 | 1 |

Both seeds **still fail**, on release 0.4.0 too. No allowance was added, and no second model has reviewed these verdicts.

| Shrunk history | Failure | Cause |
| --- | --- | --- |
| `730102:3@52,6@66,11@84,23@139,27@168,31@189` | Resurrected | An error of the ledger, like 14046; the power loss plays no part. A teammate's edit revives a removed file during a sync that the test kills, and an agent's edit resolves the conflict before the next sync. A wrapper that listed the conflicts before each hook showed `edit_remove` until that edit. The ledger should also read the conflicts after a killed sync. |
| `750148:9@68,12@80,13@82,15@89` | Resurrected | An error of the ledger, judged from the shrunk history: seed 12053 with the roles exchanged. A checkout with an unrecorded line is copied, and then stashes it. The copy still has the line, edits that file and shares the line, so the original receives it once. `pending_lines` covers only a copy's discard. |
