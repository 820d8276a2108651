# A checkout copied after `git clean` deletes the owner's files
- Status: open
- Scripts: none
- Finder: the random workflow test
- Symptom: A checkout that is copied between `git clean` and its next scan deletes the owner's files.
- Cause: The copy probably lacks the access times that identify `git clean`.
- Fix: none yet.
- Test: none in CI. `CDG_FIRST_SEED=901589 CDG_SEED_COUNT=1 cargo test -p cdg --test worktree random_workflows` shows it.
