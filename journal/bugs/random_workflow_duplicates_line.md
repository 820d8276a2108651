# Random workflows duplicate a line or file
- Status: open
- Scripts: none
- Finder: the random workflow test
- Symptom: Rare sequences of copies, renames and git commands duplicate a line or a file.
- Cause: In seed 900025 a copied checkout receives a file that git restored, beside the same file under its new name. The others are not diagnosed.
- Fix: none yet.
- Test: `random_workflows::seeds_of_open_bugs_still_fail`, seeds 900025 and 901411. In the second, a copy with a pending rename gets the file at both `PATH` and `PATH~ID`. The intermittent seeds 900306 and 901054 passed two runs and one, which proves nothing.
