# A background call loses its command, and its prompt enters every later thread
- Status: fixed
- Scripts: `background_call_copied_to_new_threads`
- Finder: a model that tested the links from edits to prompts
- Symptom: Four messages held only `Bash`, and search found one prompt in four threads.
- Cause: A thread change copied each open call with its prompt, and dropped the spool entry with its input.
- Fix: The spool entry and the evidence of private writes move to the next thread. The input is written, when the call ends, to each thread that has its message. A shell call and its prompt are copied only when it is a candidate for a new change that no edit call names; search then lists that copy too.
- Test: `crates/cdg/tests/worktree/pending_events.rs::a_background_call_gets_its_command_and_is_copied_only_as_a_cause`, `crates/cdg/tests/worktree/pending_events.rs::a_private_write_before_a_thread_change_still_omits_the_input`
