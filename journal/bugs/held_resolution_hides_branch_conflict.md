# A held correction hides the branch's conflict, which still blocks the export
- Status: fixed
- Kind: other
- Scripts: `held_resolution_hides_branch_conflict`
- Finder: a model that tested the fixes of revert, holds, removals and blame
- Symptom: The hold is listed, but the conflict and its sides are not, so the person takes it for resolved. This is the usual result of a correction in an editor without `cdg lsp`. Breaks M2 ("equally on every replica"). cli.md documents that the command reads `WORKTREE`.
- Cause: cbdac304 listed the conflicts at `WORKTREE` instead of `HEAD`, and the export checks `HEAD`.
- Fix: `conflicts`, `status` and `sync` also list the conflicts of `HEAD` that only a hold ends.
- Test: the scenario
