# `cdg resume` starts from a dropped hold, and merging that branch deletes the line that the author chose to keep
- Status: fixed
- Kind: wrong answers
- Scripts: `resume_starts_from_dropped_hold`
- Finder: a model that tested checkouts
- Trigger: The latest prompt's last edit is held: `sed` deletes a merged `check_access()`. The author drops the hold, and edits by hand. A teammate runs `cdg resume`, edits, and the author merges that branch.
- Symptom: "Forked branch continued from held/...". The teammate's files have the rejected deletion, and lack the author's later edit. The merge exits 0, and deletes `check_access()` from the author's file.
- Expected: The teammate gets the author's files, and the line stays.
- Cause: The source was the branch of the prompt's last edit, even if that was a held branch.
- Fix: Edits on the branch of a hold or of a saved commit are skipped, and `--from` refuses a held branch.
- Test: the scenario
