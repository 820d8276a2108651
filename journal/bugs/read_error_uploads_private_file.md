# One failed read of a rule file uploads private files
- Status: fixed
- Scripts: `read_error_uploads_private_file`
- Finder: a model that tested disk faults
- Symptom: After one EIO, an ignored or filtered file was uploaded in clear text.
- Cause: Every error counted as a file without rules.
- Fix: An unreadable ignore file fails the scan or skips its directory. After an unreadable attributes file, git is asked.
- Test: the scenario of the same name, which injects the error
- Scenario: keep
