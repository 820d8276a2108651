# A call that enters a nested worktree never ends in the checkout
- Status: fixed
- Scripts: `call_entering_worktree_stays_open`
- Finder: a model that tested the links from edits to prompts
- Symptom: The call lost its command and its new files, and was the cause of a person's later edits.
- Cause: Each hook reached only its current directory, and the closing hook set the worktree up.
- Fix: A closing hook also goes to the directory of its opening hook, and the end of a turn to the checkout around the worktree. The opening hook sets up a worktree that the command enters. The files of a worktree that the call created are recorded.
- Test: `crates/cdg/tests/worktree/pending_events.rs::a_call_that_enters_a_worktree_ends_in_the_checkout`
