# A new thread records a held change as an ordinary edit
- Status: fixed
- Scripts: `new_thread_accepts_held_change`
- Finder: a model that tested leases, revivals, submodules and holds without reading their code
- Symptom: A teammate's line was received and committed, and a stale save of its file was held. After `cdg init`, the new branch lacked the line and `cdg status` listed no hold. A save that no scan has seen before `cdg init` does the same; one after it is held.
- Cause: The gate read the earlier threads only after a thread's first scan. That scan also compared the disk with the imported commit, so a held deletion of uncommitted text was no change at all.
- Fix: No change without a proof undoes a received change, also in later threads. The gate reads the earlier threads in the first scan too, except for a file that equals the previous thread's published version. Before that scan, a new thread records the published version of each held file.
- Test: the scenario, for a received insertion, creation and removal; its `published` cases must have no hold
