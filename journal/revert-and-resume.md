# Reverting a prompt, and resuming a thread

`cdg show ID | git apply -R` failed after one adjacent edit, and `cdg restore --source PROMPT` also undid everything since, with a teammate's pulled files.
A teammate's agent had no way to get a conversation. None of the rejected options was built.

## Revert

| Option | Why it was or was not chosen |
| --- | --- |
| Delete the prompt's characters and revive those that it deleted | It never conflicts, so it would silently cut a function out from under a later edit. Character IDs also end at a stash or at the next thread. |
| A three-way merge by lines | Two edits of one line, or of adjacent lines, conflict. |
| **A three-way merge by tokens, for each edit, latest first** | It needs only three texts, so it works across threads and git commands. Overlap is a conflict. |

A later deletion of the prompt's text looks like a revert that is done already. It is a conflict if that text is inserted elsewhere in the file, and otherwise a warning.

### Whose write it is

The merge compared values, and a second pass asked blame whether the removed words were foreign. Six reports followed, one for each kind of value that
somebody can write again: a line, a restored line, a blob, a mode, a removal. The invariant now is that a revert undoes only the writes of its message, identified by delta.

| Option | Why it was or was not chosen |
| --- | --- |
| One more check after the merge for each kind | Each fix had an exception for repeated lines, because two diffs of values align them differently. The exception was the next bug. |
| Replay the later edits, and require that the change stays revertible at each | It still compares values, and costs a diff for each later edit. Not built. |
| **Diff the characters' IDs, and read the write log for the rest** | The same merge, on tokens that are unique. Restored text gets its old ID as an origin, so reverting latest first returns to the same characters. A path, mode, blob or removal is undone only if every later write of it has been reverted. The second pass is deleted. |

A pure deletion leaves no character. It is a conflict if a later write inserted an equal line that is deleted again, anywhere in the file.

Content still decides in two places, both through git, which carries no IDs: the recorder's origins after a stash or a switch, and the commit between two threads.
In one thread, a path, mode, blob or removal that git wrote again is a conflict, which it was not before.

The first seeded test reverted only latest first, so no value was ever written twice. The second toggles one value, reverts at random, and tries every
earlier equal write after each step. It also showed that the hold after a revert applied to text, which nobody had reported, and all five of its attributes fail with the earlier program.

A revert of 600 hunks in a file of 10,000 lines takes 0.05 s of CPU, and of 6,000 in 100,000 lines 1.0 s.

### Which edits these files have

Seven reports had one cause: the revert read its edits at a version that was not the disk's. In its own thread that was the head, which lacks holds and
what git has merged. In another thread it was the union of all branches, which has discarded work. Only the chosen options were built.

| Question | Rejected | Chosen |
| --- | --- | --- |
| What about holds? | Refusing every held file blocks unrelated lines. Accepting the hold first publishes what nobody has reviewed. | Plan for the disk and for the head. The results must differ by exactly the text of the holds that stay, so the result is checked, not only the plan. |
| Has git brought an edit from another branch? | Equal content: another prompt may have made the same edit. Git's ancestry: a squash has none. | The origins of git's writes on this branch give a version, and the edits in it have arrived. A later edit that inserts nothing has no origin. It is undone only if this branch had what it removes, and nobody else has removed that. |
| Which branch of an earlier thread was committed? | The prompt's own: a feature branch or a subagent's may be the merged one. | For each file, the one with the smallest diff to the current file. A tie goes to the prompt's branch. |
| Whose are the lines that a hook sets aside and applies again? | The origin always decides: a call that restores deleted text could then not be reverted. | The first writer's, if git made the previous write and no edit call states them. A revert keeps every such write, [also the removal of a merged file](bugs/revert_keeps_edit_after_git_command.md). Requiring an earlier edit that may be uncommitted [erased restored work](bugs/revert_erases_restored_work.md), and was undone. Requiring one call was rejected: a backup and its restoration can be two calls. |

What remains a guess: if the current thread itself repeats a pure deletion that an earlier thread made only on a discarded branch, [that branch is the closest](bugs/revert_undoes_repeated_deletion.md).
A removed file still costs a search of all files if it is another thread's, or if git ran during its prompt.

A revert of one line in each of 3,000 files takes 0.56 s of CPU in a dev build, and took 5 to 16 s in a release build.

## Resume

| Option | Why it was or was not chosen |
| --- | --- |
| Write a session file of the agent | No format is a stable interface, and calls without their output are no valid history. |
| Pass the conversation as the first prompt | It would be recorded again, as the user's text. |
| **Return it from the first prompt's hook** | Every agent has that channel already, for holds. It is read from the store, so redactions apply. |
