# A teammate's first sync after the upgrade from 0.1 reverted a git-crypt file
- Status: fixed
- Scripts: `upgrade_reverts_filtered_file`
- Finder: a model that tested the operator's tools
- Symptom: A false conflict, in which the old content could win.
- Cause: Each directory recorded the filtered form of its own, possibly outdated, copy before it downloaded. After the first fix, an unsynced edit of 0.1 still merged with a teammate's conversion.
- Fix: Clear text that the smudge filter passes through, as those of git-crypt and git-lfs do, is not recorded again; an export cleans it. Other files are converted after the first download, unless it has changed them, and an export waits for that. If the download only converted a text that this directory has edited, its own converted file replaces the merged text. A fork still converts its own copy.
- Test: `crates/cdg/tests/worktree/upgrades.rs::the_first_sync_does_not_revert_a_filtered_file`, and the scenario of the same name
- Scenario: keep
