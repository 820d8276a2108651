# A hook during `rm -rf` of a guest checkout deletes files from the owner's disk
- Status: fixed
- Kind: data loss
- Scripts: `hook_during_removal_deletes_peer_files`
- Finder: a model that tested checkouts
- Trigger: Plain use with a race. `rm -rf` a large guest checkout while an agent in it ends a turn. The script slows `rm` with strace. recorded-files.md says that a hook "records removals at once", but known-issues.md omits the effect.
- Symptom: The files that `rm` had removed before the `Stop` hook leave the owner's disk, without a hold: 92 remain. No call caused them. The history and git still have them.
- Expected: The owner keeps all 96 files.
- Cause: Only the watcher, and commands in other directories, looked for a running `rm`.
- Fix: Every scan postpones its removals while a process that may be removing the directory has a part of it open ([decision](../unfinished-changes.md)).
- Test: the scenario
