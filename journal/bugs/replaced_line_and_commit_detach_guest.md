# A committed replacement of an uncommitted line was not shared
- Status: fixed
- Scripts: none
- Finder: a model that fixed checkouts
- Symptom: A person replaced a file's only uncommitted line by an unrelated one, saved by a rename, and committed before a scan. The guest left its branch.
- Cause: By its lines, the save was an edit of the commit's content, as after `git restore`.
- Fix: If git's index shows no write before the save, it must also lack a hunk entirely. After an earlier replacement of the index since the last scan, the lines still decide. That is [an open bug](save_between_git_commands_detaches_guest.md). [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_committed_replacement_of_an_own_line_reaches_the_owner`
