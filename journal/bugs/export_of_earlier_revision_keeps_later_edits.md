# An export of an earlier revision had later edits
- Status: fixed
- Scripts: `export_of_earlier_revision_keeps_later_edits`
- Finder: a model that tested the clients
- Symptom: After an export of the head, an export of an earlier revision to that branch made an empty commit whose trailer named the earlier version.
- Cause: An export that is no ancestor of the version counted as a teammate's commit.
- Fix: The export fails if the branch still has the changes of such an export. Undoing them could revert commits that others build on.
- Test: the scenario
- Scenario: keep
