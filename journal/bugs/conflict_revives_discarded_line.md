# A line that git discards returns inside a guest's conflict
- Status: open
- Kind: wrong answers
- Known issue: If a guest's edit conflicts with a line of the owner, and the owner's git has discarded that line concurrently, the line can return to the owner's file, inside a listed conflict
- Advice: Delete the line again when you resolve the conflict
- Expected failure: `reductions::a_line_that_git_discards_beside_a_guests_conflict_stays_deleted`
- Scripts: none
- Finder: the random workflow test, seeds 15532 and probably 15697. The history also fails before the changes of [discards.md](../discards.md).
- Symptom: The owner's file has the line again. Its conflict has one side that equals the base, and git's deletion as the other.
- Cause: Read from the kept store, and not confirmed. A guest that leaves records its conflict on the branch that it leaves, concurrently with git's deletion. The owner's next merge then revives the deleted side of that conflict.
- Fix: None yet. A merge must not insert text that a user deleted. A guest could also write the record on its own branch, which would not cover a guest that stays.
- Test: the seed's minimal history, an expected failure
