# Concurrent merges by path double the text that they restore
- Status: fixed
- Scripts: `concurrent_path_merges_duplicate_text`
- Finder: a model that checked the fixes of merges
- Symptom: Two RPC replicas merge a worktree of an older commit, with no sync between. Each line that the worktree lacked then exists twice. The union of two equal merges differed from one in 9 of 57 random histories; a checked merge of the two differed in none. Working directories check what they receive, and keep one copy.
- Cause: Git's deletion is in the union and cannot be undone, so each merge inserts its own copy. RPC replicas do not check concurrent changes.
- Fix: A worktree of an older commit [starts at the recorded version](../worktree-start-version.md) and deletes nothing. Where git does delete lines, each merge [revives](../revival.md) the same characters.
- Test: the scenario
- Review: by a model that did not write it: `reset` once accepted two copies in a conflict. It again requires one copy, and now also no conflict.
