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

**What the ledger exempts.** It scans after a rename, around the deletion of a line, and before a person's `git clean`, because the
disk alone does not hold the evidence. It accepts two copies of a line from a copied checkout inside a reported conflict. It makes no
edit within a line, since two of those give a mixed line and a conflict by design.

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

**Open fault.** Seed 3063 fails. A copy uploads an edit that was pending in the original, someone moves that line to another file,
and then the original records the edit too. The first copy is deleted by then, so the second is not recognized, and the line is doubled.
Matching deleted text as well would also delete an equal line that someone wrote independently, which is worse than a doubled one.

## A sweep of 1,800 seeds

On 745be70, 1,793 seeds passed. Seed 540786 lost a line, because a rename after `git clean` made the clean count as `rm`; b1fa686
fixes that. The other six are open, and their causes are inferred from their steps, not confirmed.

| Seeds | Failure | Likely cause |
| --- | --- | --- |
| 520684, 531089, 521061 | A doubled line, or a deleted one that returns | A copied checkout records a pending line again after its first copy was moved or deleted |
| 520818 | A doubled line | Two checkouts move lines of one file at once, and both diffs insert the same line |
| 540886 | A doubled line, in one run of six | A sync that is killed during a rename |
| 530645 | An agent's line has no recorded call | A stash and pop, a killed watcher, and a rename that reuses the path |
