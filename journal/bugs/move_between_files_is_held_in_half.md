# Only one half of a move between files is held
- Status: open
- Kind: other
- Known issue: If you move received lines to another file without a proof, their deletion is held and their insertion is shared. The branch has both copies until the hold is accepted, and keeps both if it is dropped
- Advice: Accept the hold, or delete the second copy after dropping it
- Scripts: `move_between_files_is_held_in_half`
- Finder: a model that tested holds with everyday workflows
- Symptom: A merged line was moved to another file, and was in both files after the hold was dropped.
- Cause: The gate sees one file at a time.
- Fix: None yet. Joining the halves by equal lines would cover only those that one scan finds, and would also hold an unrelated `import` line that a stale save happens to delete elsewhere, which a drop then removes. The origins, which already link the halves, are better evidence.
- Test: the scenario, an expected failure
