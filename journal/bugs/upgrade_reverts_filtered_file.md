# A teammate's first sync after the upgrade from 0.1 reverted a git-crypt file
- Status: open
- Scripts: `upgrade_reverts_filtered_file`
- Finder: a model that tested the operator's tools
- Symptom: A false conflict, in which the old content could win.
- Cause: Each directory recorded the filtered form of its own, possibly outdated, copy before it downloaded.
- Fix: Clear text that the smudge filter passes through, as those of git-crypt and git-lfs do, is not recorded again; an export cleans it. Other files are converted after the first download, unless it has changed them, and an export waits for that. With such a filter, a fork still converts its own copy, and an unsynced edit of 0.1 still merges with a teammate's conversion.
- Test: `crates/cdg/tests/worktree/upgrades.rs::the_first_sync_does_not_revert_a_filtered_file`
- Scenario: keep
