# `cdg resume` in a clone removes its staged changes from the working tree
- Status: fixed
- Kind: data loss
- Scripts: `resume_removes_staged_changes`
- Finder: a model that tested checkouts
- Symptom: A staged new file was deleted, and a staged rename, edit and mode change were undone, without a notice. Git's index kept them.
- Cause: `cdg resume` recorded the disk as a guest of the source branch, and then switched to a branch that lacked those changes.
- Fix: That of [resume_shares_uncommitted_changes](resume_shares_uncommitted_changes.md).
- Test: the scenario
