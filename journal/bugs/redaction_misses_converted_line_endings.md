# `cdg redact --text` exits 0 but keeps a multi-line secret that is stored with other line endings
- Status: open
- Kind: security
- Known issue: `cdg redact --text` exits 0 but keeps a multi-line secret that is stored with other line endings
- Scripts: `redaction_misses_converted_line_endings`
- Finder: a model that tested secrets and access
- Trigger: With `core.autocrlf=true`, an agent writes a three-line key file with CRLF, which cdg records with LF. Run `cdg redact --text - < license.key`.
- Symptom: Only the `Write` call matches. The command exits 0, and a new replica gets the whole key.
- Expected: The file is erased, or the status is 1.
- Cause: the search and the fingerprint use the exact bytes. crates/cdg-delta/src/encodings.rs:19 lists 28 encodings, but no other line ending, although cdg made that conversion itself. Read.
- Elsewhere: `crlf_copy` shows it without a conversion: the LF file is erased, its CRLF copy stays, and the status is 0. Later uploads should be affected too; not tested.
- Fix: None yet.
- Test: the scenario, an expected failure
