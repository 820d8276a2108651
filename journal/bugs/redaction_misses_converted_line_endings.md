# `cdg redact --text` exits 0 but keeps a multi-line secret that is stored with other line endings
- Status: fixed
- Kind: security
- Scripts: `redaction_misses_converted_line_endings`
- Finder: a model that tested secrets and access
- Trigger: With `core.autocrlf=true`, an agent writes a three-line key file with CRLF, which cdg records with LF. Run `cdg redact --text - < license.key`.
- Symptom: Only the `Write` call matches. The command exits 0, and a new replica gets the whole key.
- Expected: The file is erased, or the status is 1.
- Cause: The search and the fingerprint used only the exact bytes of the text.
- Fix: The command searches, fingerprints and allows the text as it is, with LF and with CRLF. A text of several lines therefore costs two searches.
- Test: the scenario
