# An export fails while a committed change is held
- Status: fixed
- Scripts: `committed_hold_fails_export`
- Finder: a model that tested holds with everyday workflows
- Symptom: One engineer merges a fork, edits a merged line without a proof, and commits. `cdg export git` warns of the hold, and then fails with a conflict against that commit. No command should fail because of a hold.
- Cause: The export merges `HEAD`, which lacks the held edit, with git's commit, which has it.
- Fix: On a conflict, the export looks for a commit whose file is a version of the branch plus a hold, open or ended. While the file has an open hold, that version is the merge base, so the export neither adds nor undoes a held change. Afterwards the committed file is the base. Exporting the held deltas was rejected, because the trailer would name deltas that a drop abandons.
- Test: the scenario
