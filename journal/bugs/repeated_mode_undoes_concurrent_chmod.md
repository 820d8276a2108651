# A merge over RPC undoes a concurrent `chmod`
- Status: open
- Kind: wrong answers
- Known issue: If a merge over RPC keeps one of two equal files, it can undo a teammate's concurrent `chmod` of that file without a conflict
- Advice: Sync before merging
- Scripts: `repeated_mode_undoes_concurrent_chmod`
- Finder: a model that checked the fixes of merges
- Symptom: A program merges a fork with an equal file while a user makes that file executable. If the program syncs and writes before the user's next sync, the mode can be undone without a conflict.
- Cause: A merge that keeps the higher file ID [repeats its mode](removal_concurrent_with_merge_is_dropped.md). Only a check of concurrent changes overrides that write. A sync over RPC has none, and the program's next write descends from both modes, so the directory has nothing to check.
- Fix: Not attempted. Letting a repeated mode lose would change the files of stored versions, and differ from release 0.3. Repeating the path or the blob instead would conflict with a concurrent rename or binary content.
- Test: the scenario, an expected failure
- Scenario: keep
