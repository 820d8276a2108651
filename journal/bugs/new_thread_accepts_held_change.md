# A new thread records a held change as an ordinary edit
- Status: open
- Kind: data loss
- Known issue: If a checkout starts a new thread after a stale save, the new branch gets the held change as an ordinary edit, without a notice. It lacks the received lines, also committed ones, and only the earlier thread lists the hold
- Advice: End each hold before `cdg init`. The earlier thread keeps the lines
- Scripts: `new_thread_accepts_held_change`
- Finder: a model that tested leases, revivals, submodules and holds without reading their code
- Symptom: A teammate's line was received and committed, and a stale save of its file was held. After `cdg init`, the new branch lacked the line and `cdg status` listed no hold. A save that no scan has seen before `cdg init` does the same; one after it is held.
- Cause: Not confirmed in the code. The first scan of a thread seems not to consult the earlier threads.
- Fix: None yet. The invariant is that no change without a proof undoes a received change, also in later threads.
- Test: the scenario, an expected failure
