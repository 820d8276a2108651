# A stale save loses the prompts of lines that were concurrent with a rename
- Status: fixed
- Scripts: `stale_save_after_concurrent_rename_loses_prompt`
- Finder: a model that reviewed the allowances of the random tests, from seed 11018
- Cause: `list_replaced_files` reads the file at the parents of the rename, which lack every concurrent edit. The seed depends on timing, probably on whether a watcher receives the rename before the save.
- Fix: The source is the last version that a disk can have shown at the old path: the parents of the rename, with every edit that is concurrent with it. Searching the renamed file at its new path was tried first, and found no origin.
- Test: the scenario
