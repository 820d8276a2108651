# A reset discards half of a teammate's move of a line
- Status: open
- Scripts: `reset_during_partial_checkout_drops_moved_line`
- Finder: a model that fixed checkouts, with seed 1600021 of the random workflows, which fails intermittently
- Symptom: A teammate moves a committed line to another file. After a guest's `git reset --hard` and a sync, neither of its files has the line. The teammate and git keep it.
- Cause: A running call had delayed the update of the first file. The reset removed the line from the second, and the delayed deletion followed.
- Fix: None attempted. The guest's new branch would have to undo the part of a remote change that its disk never showed.
- Test: the scenario of the same name, an expected failure
