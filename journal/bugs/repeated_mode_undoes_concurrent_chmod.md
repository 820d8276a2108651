# A merge over RPC undoes a concurrent `chmod`
- Status: fixed
- Scripts: `repeated_mode_undoes_concurrent_chmod`
- Finder: a model that checked the fixes of merges
- Symptom: A program merges a fork with an equal file while a user makes that file executable. If the program syncs and writes before the user's next sync, the mode can be undone without a conflict.
- Cause: A merge that keeps the higher file ID [repeats its mode](removal_concurrent_with_merge_is_dropped.md). Only a check of concurrent changes overrides that write. A sync over RPC has none, and the program's next write descends from both modes, so the directory has nothing to check.
- Fix: A merge that changes the file tree writes with an actor whose first byte is 0, which no other writer takes. Its mode thus loses against every concurrent one, in every release. See [a merge's own writes](../merge-writes.md).
- Test: the scenario; `crates/cdg-core/tests/behavior/merge_writes.rs::unchecked_writes_of_a_user_override_those_of_a_merge_or_conflict`
- Scenario: keep
