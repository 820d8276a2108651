# The first sync of a large repository never finished on a flapping link, and never timed out
- Status: fixed
- Scripts: `import_never_uploads_across_cuts`
- Finder: a model that tested slow and failing links
- Symptom: The sync of 30,000 files was still running after 120 s and 23.6 MB.
- Cause: Every session first checked every file again, and each answer counted as progress.
- Fix: A process keeps receipts and absences across its sessions with one cluster and timeline, and discards them when the cluster refuses one. Answers that every session gets again are no progress. A new process still repeats the checks, 33 bytes for each file, but no content.
- Test: `crates/cdg-host/tests/protocol/interruptions.rs::import_finishes_although_every_session_ends_early`, `answers_that_every_session_repeats_are_no_progress`, `receipts_from_before_a_restore_are_not_reused`
