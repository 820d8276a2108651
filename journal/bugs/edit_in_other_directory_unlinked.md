# An agent's edit in a fork or worktree other than its current directory loses its call and prompt
- Status: open
- Scripts: `edit_in_other_directory_unlinked`
- Finder: a model that tested the links from edits to prompts
- Symptom: An agent's edit in a fork or worktree other than its current directory loses its call and prompt.
- Cause: `select_layout` returned the current directory's layout for any outside path. The open calls and prompts of one directory are unknown in another.
- Fix: partial. A call that names a file in another directory of the same thread is recorded there, and the end of its turn is forwarded. Cost: that hook opens the capture database of each fork. Its prompt comes only from the transcript, which the scenario lacks. Not attempted: a shell call as a candidate in other directories, and a worktree on another thread or none.
- Test: `tests/scenarios/links/edit_in_other_directory_unlinked.py`, an expected failure; `crates/cdg/tests/worktree/hooks.rs::an_edit_in_a_fork_is_recorded_there_and_its_turn_ends_there` for the fixed part
