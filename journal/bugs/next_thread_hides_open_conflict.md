# The next conversation hides an unresolved conflict, although its mixed line stays on disk
- Status: open
- Kind: wrong answers
- Known issue: The next conversation hides an unresolved conflict, although its mixed line stays on disk
- Scripts: `next_thread_hides_open_conflict`
- Finder: a model that tested checkouts
- Trigger: Plain use, after `cdg enable`. `cdg merge` of a subagent's worktree leaves `compute(111222)`. The conversation ends, and a new one starts a thread.
- Symptom: Both commands list nothing, and the file keeps the mixed line. It has no markers, so git does not notice it either.
- Expected: `cdg status` or `cdg conflicts` still lists the conflict, or names the thread that has it. Holds and marker blocks do continue.
- Cause: the new thread records the merged text as an ordinary uncommitted change. Only conflicts with markers are inherited (crates/cdg-worktree/src/capture/markers.rs:99). Read only.
- Elsewhere: probably `cdg init --thread`; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
