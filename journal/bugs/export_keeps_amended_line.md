# An export kept a line that an amend had deleted
- Status: fixed
- Scripts: `export_keeps_amended_line`
- Finder: a model that checked the fixes of exports
- Symptom: A line was pushed, deleted, and removed from its commit with `git commit --amend`. If git wrote the file before and after that, as `git stash` and `git stash pop` do, an export to the pushed branch kept the line, or reported a conflict.
- Cause: A content between two writes by git was no base if the later `HEAD` lacked it, whoever had undone it. Also, when `HEAD` left a commit of the target, the base moved back and all earlier versions were ignored. An amend looked like a reset to both rules.
- Fix: Git's later writes are applied to that content, without the edits between them. It stays the base if the result has all its changes. If they conflict with it, are concurrent, or return the file to an older commit's content, the older base is used, which deletes nothing from the target. The cost, not measured, is one more read of the file's later versions, and a `git merge-file` for each write and older content.
- Test: the scenario `export_keeps_amended_line`; `crates/cdg/tests/worktree/exports.rs::amending_a_commit_of_the_target_is_exported`
- Scenario: keep
