# A worktree's export was named after the parent's prompt
- Status: fixed
- Scripts: `worktree_export_has_earlier_subject`
- Finder: a model that checked the fixes of merges
- Symptom: `cdg export git` in a worktree took its subject from a prompt whose work was already committed.
- Cause: A regression of [the worktree's start version](../worktree-start-version.md). The branch contains the parent's earlier messages.
- Fix: The subject skips the messages that the branch started with.
- Test: the scenario
- Scenario: keep
