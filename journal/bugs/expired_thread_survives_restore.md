# A thread that expires during a backup stays on the restored cluster for good, unlisted
- Status: open
- Kind: security
- Known issue: A thread that expires during a backup stays on the restored cluster for good, unlisted
- Scripts: `expired_thread_survives_restore`
- Finder: a model that tested the operator's tools
- Trigger: Plain use, then a restore. Retention deletes a thread after a backup has copied its log, and before it copies the catalog.
- Symptom: The restored cluster says that it was deleted, and `cdg_pending_erasures` is 0. Its prompt is still stored, and is in a new backup. No listing names it. Repeating `cdg threads delete` with its name erases it.
- Expected: The thread returns and expires again, or its content is absent.
- Cause: crates/cdg-server/src/backup/writer.rs:240 pairs the earlier log with the later deletion marker, and crates/cdg-host/src/catalog.rs:194 hides it from sweeps. Read.
- Elsewhere: The keys of its archived objects stay too, and `cdg redact --text` lists threads by the same catalog (read).
- Fix: None yet.
- Test: the scenario, an expected failure
