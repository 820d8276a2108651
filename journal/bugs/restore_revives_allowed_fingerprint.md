# A restore undoes `cdg redact --allow`
- Status: open
- Scripts: `restore_revives_allowed_fingerprint`
- Finder: a model that tested the operator's tools
- Symptom: A restore undoes a later `cdg redact --allow`, and the cluster then erases that text in returning edits.
- Cause: The backup holds the active fingerprint, and no replica holds its removal. No fix has confirmed this.
- Fix: none yet. The backup and the replicas are the same whether or not `--allow` followed the backup, so a restored cluster cannot tell. Dropping all fingerprints in a restore would keep returning secrets instead. A fix needs replicas to store the removal, and the scan to wait for it.
- Test: `tests/scenarios/operations/restore_revives_allowed_fingerprint.py`, an expected failure
