# An agent's edit in a fork or worktree other than its current directory loses its call and prompt
- Status: fixed
- Scripts: `edit_in_other_directory_unlinked`
- Finder: a model that tested the links from edits to prompts
- Symptom: An agent's edit in a fork or worktree other than its current directory loses its call and prompt.
- Cause: `select_layout` returned the current directory's layout for any outside path. The open calls and prompts of one directory are unknown in another.
- Fix: An edit call is recorded in the related directory that has its file, which takes the turn's prompt from the agent's current directory. A shell call gets a proxy without input in each related directory where it names a path. A worktree of an enabled repository gets a thread at its first edit call. Cost: such a hook scans two directories.
- Test: the scenarios `edit_in_other_directory_unlinked` and `shell_call_in_other_directory_keeps_its_scope`
