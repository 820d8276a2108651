# Deleting one copy of a common line relinks every other copy to its prompt, as `exact`
- Status: open
- Scripts: `copies_get_origin`
- Finder: a model that tested the links from edits to prompts
- Symptom: Deleting one copy of a common line relinks every other copy to its prompt, as `exact`.
- Cause: A deleted line is never consumed, so every insertion of it counts as a move.
- Fix: Partial. A line that a call states, or that an earlier edit wrote, does not count towards a move between files if a recent edit put it into a third file that still has it. So a short real move of such a line keeps the call that moved it. Remaining: every copy of a text with 120 or more letters and digits gets the origin. The rule leaves those out, because a backup copy would otherwise take the origin from a moved function. Copies that no call states, written after the deletion, get it too.
- Test: `crates/cdg/tests/worktree/origins.rs::one_deletion_is_not_the_move_of_several_copies_of_a_line`; `tests/scenarios/links/copies_get_origin.py`, an expected failure with a long line
