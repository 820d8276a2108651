# Taking the teammate's side of a sync conflict counted as a stale save
- Status: fixed
- Scripts: `taking_remote_side_counts_as_stale`
- Finder: a model that checked the fixes
- Symptom: Resolving a conflict of `cdg sync` by saving the teammate's side could count as a stale save, which repeated part of that text in every checkout.
- Cause: If one side deletes a line that the other edits, the merged text has only a fragment of it. The resolution then shared no line with the remote change, and was closer to an older base.
- Fix: `has_remote_side` compares the save with the sides of the conflicts too. Exempting every save after a sync conflict would let a stale save delete the teammate's side. In a random test of 1,750 resolutions, 27 were altered before, and none after.
- Test: the scenario of the same name
