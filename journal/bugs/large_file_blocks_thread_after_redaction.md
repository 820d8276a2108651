# Redacting a non-ASCII text blocks every thread of the project that has ever had a 1,000 MiB binary file
- Status: open
- Kind: crashes and hangs
- Known issue: Redacting a non-ASCII text blocks every thread of the project that has ever had a 1,000 MiB binary file
- Advice: Redact an ASCII part of the secret
- Scripts: `large_file_blocks_thread_after_redaction`
- Finder: a model that tested secrets and access
- Trigger: Plain use, in a rare combination. A thread records such a file, and removes it. Another thread redacts `Pässwort-Qm7xT2pL`, which that thread lacks.
- Symptom: Every scan ends with SIGABRT, three times in 120 s. The sync fails with "is being searched for a redacted text", and `cdg_pending_erasures` stays above 0.
- Expected: A new replica syncs, as it does within about 35 s after an ASCII password.
- Cause: crates/cdg-core/src/query/redaction/blob_search.rs:80 reads the whole blob. crates/cdg-delta/src/encodings.rs:53 then decodes all of it for each encoding, into up to three times its size. Read; the control changes only one letter.
- Elsewhere: `redaction_loads_whole_blob_on_node`, `non_ascii_redaction_fails_binary_uploads`.
- Fix: None yet.
- Test: the scenario, an expected failure
