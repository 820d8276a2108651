# An export kept a deleted line of a partial commit or a squash
- Status: fixed
- Scripts: `export_keeps_line_after_squash_merge`, `export_keeps_line_of_partial_commit`, `export_conflicts_on_common_line`
- Finder: a model that tested the clients
- Symptom: A line was committed with `git add -p`, or squashed together with a teammate's edit of the file. The thread then deleted it, and the export exited 0 and kept it.
- Cause: Only a commit that equals a whole version of the file was a base, so these lines counted as a teammate's.
- Fix: Each hunk from the base to the target is followed through the thread's versions. One that an edit has undone joins the base if the checkout's own commits have it. Otherwise a teammate may have made the same change, and the file is a conflict. Matching its lines anywhere in the file gave false conflicts, as a model that checked the fix found, so they must be within three lines of it. Costs: every later version of such a file is read; and editing a cherry-picked line before `git reset --hard` now gives a conflict.
- Test: the scenarios
- Scenario: keep
