# Deleting one copy of a common line relinks every other copy to its prompt, as `exact`
- Status: fixed
- Scripts: `copies_get_origin`
- Finder: a model that tested the links from edits to prompts
- Symptom: Deleting one copy of a common line relinks every other copy to its prompt, as `exact`.
- Cause: Every insertion of a recently deleted line counted as its move.
- Fix: Lines of fewer than 120 letters and digits are no move between files if recent edits also put them into two other files, or into one since the deletion or the paste. One copy can still count as the move. A first attempt counted any third file, and was reverted: after `cp a.py a_old.py`, a function moved from a.py to b.py lost its prompt. So a third file that has half of the source's remaining text does not count. Nor does one earlier copy, such as a quotation in a README. The search reads up to 32 more files.
- Test: `crates/cdg/tests/worktree/origins.rs::one_deletion_is_not_the_move_of_several_copies_of_a_line`, `a_backup_and_a_quotation_do_not_take_the_origin_of_text_that_then_moves`
