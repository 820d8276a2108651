# A copied checkout can attribute its original's held text to a tool call
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seed 11179
- Cause: A copy forgets its original's holds, and finds their changes again in the next spool entry of that file. That entry's call gets all of them, if its command mentions the text.
- Fix: A copy inherits what its disk shows, holds included. Before it records anything, it writes each inherited hold again with its causes, and never closes the original's. This replaces `inherited_hold_paths`.
- Test: `reductions::held_text_keeps_its_cause_in_a_copy`
