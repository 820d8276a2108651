# A copied checkout can attribute its original's held text to a tool call
- Status: open
- Kind: wrong answers
- Known issue: If a checkout is copied while it has a hold and an unrecorded shell call that changed the held file, the copy can blame the held text on that call
- Advice: Run `cdg status` before copying a checkout
- Expected failure: `reductions::held_text_keeps_its_cause_in_a_copy`
- Scripts: none
- Finder: the random workflow test, seed 11179
- Cause: A copy forgets its original's holds, and finds their changes again in the next spool entry of that file. That entry's call gets all of them, if its command mentions the text.
- Fix: None yet. The copy should write each inherited hold again with its causes, as `move_holds_to_branch` does, without closing the original's. That would also replace `inherited_hold_paths`.
- Test: an expected failure
