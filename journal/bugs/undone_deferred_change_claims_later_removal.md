# A call whose deferred removal was undone gets a person's later removal
- Status: open
- Kind: wrong answers
- Summary: If a call's deferred removal is undone before it is recorded, a person's later removal of that file is credited to the call, and `cdg revert` of its prompt restores the file.
- Known issue: If you restore a file whose removal by an agent still waits for `find` or git, and remove it yourself before the next hook, that removal is credited to the agent's call
- Advice: Check `cdg revert --dry-run` first
- Scripts: `undone_deferred_change_claims_later_removal`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: Two `cdg status` scans, 3 s apart, find the file unchanged and no other process. The person's later `rm` is still reverted with the prompt. f474dcea and 0.4.0 pass.
- Cause: 2a6d7d21. `deferred_changes` shrinks only when the path is recorded or a hook scans, `is_expired` has no deadline for it, and all removals have the equal time `None`.
- Fix: None yet. Drop a deferred path at any full scan that no longer defers it.
- Test: the scenario, an expected failure
