# A copied checkout doubles or reorders a pending function that one side edits
- Status: open
- Kind: wrong answers
- Known issue: A checkout that is copied with an unsynced function doubles it if one side edits a nearby function with equal lines. If one side edits the unsynced function, that line can be repeated below it
- Advice: Sync before copying
- Scripts: `copy_duplicates_function_after_nearby_edit`, `copy_moves_line_of_pending_function`
- Finder: a model that checked the fixes of copies
- Symptom: A checkout was copied with an unrecorded function. After an edit of the previous, similar function, or a new line inside the pending one, the function existed twice, or that line was below it.
- Cause: The two diffs place repeated lines differently, and `record/duplicates/insertions.rs` joins two positions only across unedited lines. Where it does pair the copies, the first one stays, so a line inside the second follows it.
- Fix: none. An attempt that joined the positions across the edited lines of the previous function passed the first scenario, but was too late for a review and is not included. In a random test in which all functions have equal bodies, wrong files fell from 620 to 550 of 800; no right one became wrong, and none lost a word. The others include edits of a later function, and of the pending one. Pairing rotated copies with an inserted line was tried, and turned visible duplicates into silent reorderings. Keeping the second copy instead could delete both, because a concurrent check keeps the first.
- Test: the scenarios, expected failures
