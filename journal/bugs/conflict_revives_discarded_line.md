# A line that git discards returns inside a guest's conflict
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seeds 15532, 15697 and 16006. The history also fails before the changes of [discards.md](../discards.md).
- Symptom: The owner's file has the line again. Its conflict has one side that equals the base, and git's deletion as the other.
- Cause: A guest that leaves merged its edits with the version before git's change, and wrote the result on the branch that it was leaving. That write was concurrent with git's deletion, and the owner's next merge revived the line. The engine's part is [an open bug](crossed_merge_revives_discarded_line.md).
- Fix: A directory writes nothing to a branch about a version that it only shows after leaving. The merge follows the creation of its own branch.
- Test: seed 15532 in `reductions::seeds_that_found_bugs_pass`
