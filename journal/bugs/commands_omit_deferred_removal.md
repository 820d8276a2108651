# `cdg export git`, `cdg fork` and `cdg run` silently omit a deferred removal
- Status: fixed
- Kind: wrong answers
- Scripts: `commands_omit_deferred_removal`
- Finder: a model that tested the fixes of redaction, private files and working directories
- Symptom: The exported commit and the fork have the removed file. `cdg run -- rm old.py` exits 0 with no output and uploads no removal, so a sandbox that then ends loses it. `cdg status` and `cdg diff` show nothing either. Breaks S14, K12 and K18. The advice of `cdg merge`, "run `cdg status` there", no longer records the removal.
- Cause: fe9a81eb defers removals in every scan (capture/unfinished_changes.rs), but only `sync` and `merge` wait for or report `unsettled_paths`. `deferred_change_loses_prompt` has the other triggers of that deferral.
- Fix: A command that needs the disk waits up to 6 s for deferred changes. It then names them, as commands that only read do at once. `cdg run` and `cdg revert` fail ([decision](../unfinished-changes.md)).
- Test: the scenario
