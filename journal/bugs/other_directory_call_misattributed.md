# Some changes of an agent outside its current directory are unlinked
- Status: open
- Kind: wrong answers
- Known issue: A shell command's change outside the agent's current directory has no call if it does not name the file, runs in the background, or that worktree has no thread. A call right after a thread starts, or after a move to another thread's worktree, gets its prompt only from the transcript
- Advice: Start the agent in that directory
- Scripts: `other_directory_call_misattributed`
- Finder: a model that checked fixes
- Symptom: The change has no call if a shell command does not name the file, runs in the background, or is the first in a worktree without a thread. Without a transcript, a call after a change to another thread's worktree has no prompt.
- Cause: The rest of `edit_in_other_directory_unlinked`. Only a named file in a directory with a thread gets a proxy of the call.
- Fix: Partial. A proxy for a whole entered directory was undone: it took a person's saves, and made the edits of that directory's own agent ambiguous. A patch that also names a file of the current directory stays there.
- Test: the scenario `other_directory_call_misattributed`
