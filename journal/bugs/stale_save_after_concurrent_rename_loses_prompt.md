# A stale save loses the prompts of lines that were concurrent with a rename
- Status: open
- Kind: wrong answers
- Known issue: If a teammate renames a file while a third directory's agent edits it, and you then save an older buffer at the old path, `cdg blame` gives the agent's lines there to you, with an unknown cause
- Advice: Blame the line in the renamed file
- Scripts: `stale_save_after_concurrent_rename_loses_prompt`
- Finder: a model that reviewed the allowances of the random tests, from seed 11018
- Cause: `list_replaced_files` reads the file at the parents of the rename, which lack every concurrent edit. The seed depends on timing, probably on whether a watcher receives the rename before the save.
- Fix: None yet. The source should be the renamed file as this directory last had it at the old path.
- Test: the scenario, an expected failure
