# Random workflows duplicate a line or file
- Status: open
- Scripts: none
- Finder: the random workflow test
- Symptom: Rare sequences of copies, renames and git commands duplicate a line or a file.
- Cause: In seed 900025 a copied checkout receives a file that git restored, beside the same file under its new name. The others are not diagnosed.
- Fix: none yet.
- Test: `random_workflows::seeds_of_open_bugs_still_fail`, seeds 900025 and 901411. In the second, a copy with a pending rename gets the file at both `PATH` and `PATH~ID`. The intermittent seeds 900306 and 901054 doubled a line in 3 and 5 of 12 runs on 9364776. Both copy a checkout that has unsynced edits of a file which is also renamed.
