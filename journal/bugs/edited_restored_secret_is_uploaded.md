# A part of a redacted secret is uploaded after git has restored it
- Status: open
- Kind: security
- Known issue: If git restores a committed secret after its redaction has reached the directory, and you edit inside it before the next sync, the remaining characters are recorded and uploaded without a quarantine, also from git's index. The cluster erases only whole copies
- Advice: Rotate the secret, and commit its removal. `cdg redact --text` erases the remaining part
- Scripts: `edited_restored_secret_is_uploaded`
- Finder: a model that tested stashes of redacted text. The same edit in a stash is omitted, as it should be.
- Symptom: `git checkout config`, and a replacement of the last 6 of the secret's 16 characters. The thread has the first 10.
- Cause: `quarantine_unrecorded_remnants` runs only until a checkout has applied the redaction, which also removes the digests of the secret's fragments.
- Fix: None yet. Comparing each edited line with the erased texts that `HEAD` has was tried. It must read them from the blob's redacted ranges too, since an imported file has no digests. It also quarantined a rotated key for its `-----BEGIN` line, which `only_the_redacted_texts_are_masked_in_a_file_with_several` expects to be recorded. After a scan, the file's old hash shows that the disk had the secret; without one, the evidence equals that of a new value typed over the placeholders.
- Test: the scenario, an expected failure
