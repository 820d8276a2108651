# An unrelated rename makes a copied checkout miss a rename whose old path is reused
- Status: open
- Kind: other
- Known issue: If a copied checkout renames two files before its first scan and reuses one old path, a teammate's concurrent edit of that file stays at the old path, as a conflict in the new file
- Advice: Run `cdg status` in a copy before you change it
- Scripts: `second_rename_in_copy_misplaces_edit`
- Finder: a model that reviewed the allowances of the random tests, from seed 13070
- Cause: Not diagnosed. The same rename is paired when it is alone, and when the second path is reused too, so the evidence suffices.
- Fix: None yet. `Expectation::has_new_inodes` of the random workflows allows the doubled lines, and must go with this bug.
- Test: the scenario, an expected failure
