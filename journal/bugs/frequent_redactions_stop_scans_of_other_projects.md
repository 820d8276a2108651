# A series of redactions in one project stops the erasure of secrets in another
- Status: fixed
- Kind: security
- Scripts: `frequent_redactions_stop_scans_of_other_projects`
- Finder: a model that tested secrets and access
- Trigger: A script erases a list of leaked keys in project `other`, with one `cdg redact --text KEY --no-wait` about every 0.5 s. Meanwhile project `shop` redacts one secret with `--no-wait`.
- Symptom: After 40 s the thread still has no redaction, so the secret stays on the nodes' disks.
- Expected: Its dormant thread is redacted within seconds; the control takes under 4 s.
- Cause: crates/cdg-server/src/redaction/background.rs:142-145 clears the queues of all projects at any change of a fingerprint. `add_project` (line 85) then restarts `LISTING_DELAY` of 2 s for each. Read.
- Elsewhere: in `typed_copy`, a copy that is typed in two edits after the redaction is still served to new replicas of `shop` after 40 s.
- Fix: A change of a fingerprint restarts only the passes of its project, and keeps that project's queue.
- Test: the scenario
