# A nested worktree stops recording its new files in the next thread
- Status: fixed
- Scripts: `worktree_file_unrecorded_in_next_thread`
- Finder: a model that tested the links from edits to prompts
- Symptom: Blame said that a file of the previous conversation predates the thread.
- Cause: The worktree joined the thread without its previous state.
- Fix: It inherits the recorded files, ignore rules and marked files, as a checkout does.
- Test: `crates/cdg/tests/worktree/pending_events.rs::a_new_file_of_a_worktree_continues_in_the_next_thread`
