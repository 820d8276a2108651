# The next conversation hides an unresolved conflict, although its mixed line stays on disk
- Status: fixed
- Kind: wrong answers
- Scripts: `next_thread_hides_open_conflict`
- Finder: a model that tested checkouts
- Trigger: Plain use, after `cdg enable`. `cdg merge` of a subagent's worktree leaves `compute(111222)`. The conversation ends, and a new one starts a thread.
- Symptom: Both commands list nothing, and the file keeps the mixed line. It has no markers, so git does not notice it either.
- Expected: `cdg status` or `cdg conflicts` still lists the conflict, or names the thread that has it. Holds and marker blocks do continue.
- Cause: The new thread recorded the mixed text as an ordinary change. Only markers were inherited.
- Fix: A conversation starts no thread while a conflict without markers is open. After `cdg init`, `cdg status` names the file and the thread ([decision](../thread-boundary.md)).
- Test: the scenario
