# An export fails while a committed change is held
- Status: open
- Kind: other
- Known issue: `cdg export git` reports a conflict if git has committed a change that is still held.
- Advice: Accept the hold with `cdg resolve PATH`, and export again.
- Scripts: `committed_hold_fails_export`
- Finder: a model that tested holds with everyday workflows
- Symptom: One engineer merges a fork, edits a merged line without a proof, and commits. `cdg export git` warns of the hold, and then fails with a conflict against that commit. No command should fail because of a hold.
- Cause: The export merges `HEAD`, which lacks the held edit, with git's commit, which has it.
- Fix: None yet. The export could include the holds that its parent commit already has.
- Test: the scenario, an expected failure
