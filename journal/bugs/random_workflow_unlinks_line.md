# A random workflow loses the prompt of a line
- Status: open
- Scripts: none
- Finder: the random workflow test
- Symptom: In one of 2,000 random workflows, blame of an agent's line does not lead to its prompt.
- Cause: `git checkout .` restores a staged file after a remote rename of it. The restored file is recorded as a person's copy, without the origins of its lines.
- Fix: none yet.
- Test: none in CI. `CDG_FIRST_SEED=901851 CDG_SEED_COUNT=1 cargo test -p cdg --test worktree random_workflows` shows it.
