# A file that is written again after a revert removed it is held
- Status: open
- Kind: other
- Known issue: If `cdg revert` removed a binary file, and the same directory writes it again with equal content, the write is held as content "that another directory deleted"
- Advice: Run `cdg resolve FILE`
- Expected failure: `reverts::a_file_that_a_revert_removed_can_be_written_again`
- Finder: a model that tested `cdg revert` as a user
- Cause: Not confirmed. A revert's message has no external ID that names its directory. Text files were not tested.
