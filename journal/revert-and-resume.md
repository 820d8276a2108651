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

## Resume

| Option | Why it was or was not chosen |
| --- | --- |
| Write a session file of the agent | No format is a stable interface, and calls without their output are no valid history. |
| Pass the conversation as the first prompt | It would be recorded again, as the user's text. |
| **Return it from the first prompt's hook** | Every agent has that channel already, for holds. It is read from the store, so redactions apply. |
