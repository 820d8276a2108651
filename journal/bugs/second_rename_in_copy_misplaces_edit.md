# An unrelated rename makes a copied checkout miss a rename whose old path is reused
- Status: fixed
- Scripts: `second_rename_in_copy_misplaces_edit`
- Finder: a model that reviewed the allowances of the random tests, from seed 13070
- Cause: With any removal in the scan, a created file counts as a possible copy of each other file that had its content. That included the file which had been replaced at the reused path.
- Fix: A file does not remain if it was replaced. The scan names the only path that had the content, and the matcher pairs the two if that path is a possible source. The ledger's allowance is deleted.
- Test: the scenario
