# After a switch away and back, a save of the other branch's text deleted this branch's change
- Status: fixed
- Scripts: none
- Finder: a model that tested checkouts
- Symptom: An editor reloaded a file after `cdg switch fork`, and saved it after `cdg switch main`. The lines that only `main` had were deleted.
- Cause: After a return, every base of another branch was skipped, because the editor had most probably kept its first text.
- Fix: Such a base is skipped only if the save lacks that branch's changes to the file. Cost: if it has none, a save that undoes all of this branch's changes, and has another edit, counts as stale. An earlier version also matched the replacement of one's own line; the other edit must now be apart from it (`own_line_returns_after_switch_back`).
- Test: `stale_saves::a_save_of_the_other_branchs_text_after_a_switch_back_keeps_this_branchs_change`
