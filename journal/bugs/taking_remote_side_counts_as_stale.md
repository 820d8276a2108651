# Taking the teammate's side of a sync conflict counts as a stale save
- Status: open
- Scripts: `taking_remote_side_counts_as_stale`
- Finder: a model that checked the fixes
- Symptom: Resolving a conflict of `cdg sync` by saving the teammate's side can count as a stale save, which repeats part of that text in every checkout. In a random test, 11 of 434 resolutions by one side were altered.
- Cause: From reading the code: the resolution is closer to an older base, and `note_merge_conflicts` exempts only the conflicts of `cdg merge`.
- Fix: none attempted. Exempting those of a sync too would let a stale save delete the teammate's side, since the user may not know of such a conflict.
- Test: the scenario of the same name, an expected failure
