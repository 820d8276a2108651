# A guest's `git restore -p` of a mode reached the owner
- Status: fixed
- Scripts: none
- Finder: a model that fixed checkouts, in 1 of 400 random histories
- Symptom: A guest discarded only the executable bit of an edited file, and the owner lost it too.
- Cause: `add_discards` compared only lines.
- Fix: A replaced file with its recorded bytes and the committed mode is a discard too. `chmod` changes the inode after its last write, and stays an edit. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_restore_of_only_the_mode_is_held_like_chmod`
