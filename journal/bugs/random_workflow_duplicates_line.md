# Random workflows duplicate a line or file
- Status: open
- Scripts: none
- Finder: the random workflow test
- Symptom: Rare sequences of copies, renames and git commands duplicate a line or a file.
- Cause: In seed 900025 a copied checkout receives a file that git restored, beside the same file under its new name. The others are not diagnosed.
- Fix: none yet.
- Test: none in CI. `CDG_FIRST_SEED=900025 CDG_SEED_COUNT=1 cargo test -p cdg --test worktree random_workflows` shows it. So does seed 901411, and intermittently 900306 and 901054.
