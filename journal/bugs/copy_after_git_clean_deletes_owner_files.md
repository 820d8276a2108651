# A checkout copied after `git clean` deletes the owner's files
- Status: fixed
- Scripts: none
- Finder: a model that ran the random workflow test
- Symptom: Seed 901589: the copy was made between `git clean` and its next scan.
- Cause: The copy lacks the access times that identify `git clean`, so the missing files counted as removed by a person.
- Fix: A file that is missing at a copy's first scan is not a removal; see rsync_copy_reverts_peer_edits.md. The seed then passed 3 of 3 runs.
- Test: `guessed_bases::a_copy_whose_files_are_older_than_its_state_undoes_nothing`
