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

## Resume

| Option | Why it was or was not chosen |
| --- | --- |
| Write a session file of the agent | No format is a stable interface, and calls without their output are no valid history. |
| Pass the conversation as the first prompt | It would be recorded again, as the user's text. |
| **Return it from the first prompt's hook** | Every agent has that channel already, for holds. It is read from the store, so redactions apply. |
