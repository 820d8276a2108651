# Deleting one copy of a common line relinks every other copy to its prompt, as `exact`
- Status: fixed
- Scripts: `copies_get_origin`
- Finder: a model that tested the links from edits to prompts
- Symptom: Deleting one copy of a common line relinks every other copy to its prompt, as `exact`.
- Cause: Every insertion of a recently deleted line counted as its move.
- Fix: Lines of fewer than 120 letters and digits are no move between files if a recent edit also put them into a third file, which still has them. A first attempt with only that rule was reverted: after `cp a.py a_old.py`, a function moved from a.py to b.py lost its prompt. So a third file that has half of the source's remaining text does not count. The search reads up to 32 more files.
- Test: `crates/cdg/tests/worktree/origins.rs::one_deletion_is_not_the_move_of_several_copies_of_a_line`, `a_backup_of_a_file_does_not_take_the_origin_of_text_that_then_moves`
