# Some changes of an agent outside its current directory are unlinked
- Status: fixed
- Scripts: `other_directory_call_misattributed`
- Finder: a model that checked fixes
- Symptom: The change has no call if a shell command does not name the file, runs in the background, or is the first in a worktree without a thread. Without a transcript, a call after a change to another thread's worktree has no prompt.
- Cause: The rest of `edit_in_other_directory_unlinked`. Only a named file in a directory with a thread gets a proxy of the call.
- Fix: A call also gets a proxy for each directory that it names or enters, including in the background, and gives such a worktree a thread. It is the cause only in a file whose name it has. For another file, its write is the twin of a person's save, so it is the candidate of both, and that directory's own agent still wins. A call that moves the agent takes its prompt along.
- Test: the scenario `other_directory_call_misattributed`, whose cases `person` and `background` are the twins
