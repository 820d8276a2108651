# A change that is deferred when the next thread starts loses its call
- Status: open
- Kind: wrong answers
- Summary: A removal that still waits for `find` or git when a new conversation starts a thread is missing from the changes of its prompt.
- Known issue: If an agent's removal still waits for `find` or git when the next conversation starts, it loses its prompt, and `cdg show` and `cdg revert` omit it
- Advice: Let that program end, and run `cdg status`, before the next conversation
- Scripts: `deferred_change_loses_call_in_next_thread`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: `cdg show PROMPT` has the call's edit in place, but not its removal. `cdg revert PROMPT` exits 0 and leaves the file absent. journal/unfinished-changes.md names this gap. 0.4.0 passes; f474dcea fails too.
- Cause: fe9a81eb. The call that 2a6d7d21 keeps open belongs to the old thread's state, and the next thread records the removal without it.
- Fix: None yet. Stay in the thread while a call has deferred changes.
- Test: the scenario, an expected failure
