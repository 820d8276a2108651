# A plain clone omits a deletion from a line that the same commit adds
- Status: fixed
- Finder: a model that tested working directories
- Symptom: One prompt wrote a line, another deleted part of it, and one commit had both. In a clone, `cdg blame FILE:LINE` named the first prompt as `exact`, and in the checkout the second.
- Cause: The index's deletion was used only if git's diff showed a shortened line.
- Fix: The thread's record of the deletion suffices, so a line has the same last change in a clone as in the checkout.
- Test: `crates/cdg/tests/worktree/project_index.rs::a_clone_blames_a_deletion_from_a_line_that_the_same_commit_adds`
