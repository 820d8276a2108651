# A reset discards half of a teammate's move of a line
- Status: open
- Kind: wrong answers
- Known issue: If a teammate moves a line between files, and `git restore .`, `git stash` or the owner's `git reset --hard` runs while an agent's call has delayed the update of one, that checkout has the line in neither; git keeps it
- Advice: Run `cdg sync` before the git command
- Scripts: `reset_during_partial_checkout_drops_moved_line`
- Finder: a model that fixed checkouts, with seed 1600021 of the random workflows, which fails intermittently
- Symptom: A teammate moves a committed line to another file. After a guest's `git reset --hard` and a sync, neither of its files has the line. The teammate and git keep it.
- Cause: A running call had delayed the update of the first file. The reset removed the line from the second, and the delayed deletion followed.
- Fix: Partial. After a guest's reset, `discard_delayed_updates` records that git has also reset each delayed file that has its committed content. `git restore .` leaves the same state as `git restore` of the second file, after which the delayed deletion must follow. After a stash, discarding it would double the line at `git stash pop`. In the owner's checkout it would remove a teammate's change from the shared branch, also after a mixed reset and a restore of one file.
- Test: the scenario of the same name, an expected failure with `restore`
