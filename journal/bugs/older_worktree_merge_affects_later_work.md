# Merging a worktree of an older commit affects later merges and blame
- Status: fixed
- Scripts: `older_worktree_merge_affects_later_work`
- Finder: a model that tested clients
- Symptom: A later merge omitted deletions of the newer commit's lines and files, and those lines lost their prompts in earlier threads.
- Cause: The first worktree's git change counted as git's merge of the deletions, although its merge had left it out. Blame did not trace a copy of imported text to earlier threads.
- Fix: If the target lacks a change, a write that a merge has undone is no evidence that git has merged it. Blame follows the origin of the copy.
- Test: the scenario `older_worktree_merge_affects_later_work`
