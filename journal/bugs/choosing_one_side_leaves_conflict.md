# A conflict stayed after the user kept one side
- Status: fixed
- Scripts: `choosing_one_side_leaves_conflict`
- Finder: a model that tested the clients
- Symptom: The owner deleted two lines, and a fork edited the next one. After the user kept the fork's side and deleted the markers, the conflict was still listed.
- Cause: The reinserted lines precede the recorded region, so no edit was in it. Deleting the markers resolved a file only if all sides were kept.
- Fix: It also does if the region has only lines of one side, and the file has that whole side.
- Test: the scenario of the same name
