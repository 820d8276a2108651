# A copied checkout can publish a truncation that its original holds
- Status: open
- Kind: data loss
- Known issue: If a checkout is copied while it has a held truncation from a power loss, and has edited that file since, committed lines can disappear from the other directories without a hold. The history keeps them
- Advice: End a checkout's holds before you copy it. `cdg restore --source REVISION PATH` brings the lines back
- Expected failure: `random_workflows::a_copy_does_not_publish_a_truncation_that_its_original_holds`
- Scripts: none
- Finder: the random workflow test, seed 2021
- Symptom: The owner's file is truncated and held, an agent's shell call inserts a line into it, and the checkout is copied. The copy runs tool calls and `git stash` before its first sync. After that sync, the branch lacks the truncated lines, although the owner drops its hold.
- Cause: Not diagnosed. A copy forgets its original's holds, and committed text is protected only in the scan after a restart or a copy. An inherited spool entry is probably compared with the base without either. Five shorter scripts with a hold, a hook, a copy or a stash did not reproduce it.
- Fix: None was tried.
- Test: the seed, an expected failure
