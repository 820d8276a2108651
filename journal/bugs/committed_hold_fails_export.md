# An export fails while a committed change is held
- Status: open
- Kind: other
- Known issue: `cdg export git` reports a conflict if git has committed a change that is still held.
- Advice: Accept the hold with `cdg resolve PATH`, and export again.
- Scripts: `committed_hold_fails_export`
- Finder: a model that tested holds with everyday workflows
- Symptom: One engineer merges a fork, edits a merged line without a proof, and commits. `cdg export git` warns of the hold, and then fails with a conflict against that commit. No command should fail because of a hold.
- Cause: The export merges `HEAD`, which lacks the held edit, with git's commit, which has it.
- Fix: None yet. Two options were read against the code, and neither was built. Exporting the holds that the parent commit has would put held deltas into the `Cdg-Version` trailer; a later export of `HEAD` lacks them if the hold is dropped, so `check_no_later_export` would probably refuse it. Keeping the file of the commit if it equals `HEAD` plus a hold fixes only this scenario, because a later edit of the file breaks that equality. A complete fix probably matches the commit against the versions of held branches, including ended ones, and uses the published part of the matching version as the merge base.
- Test: the scenario, an expected failure
