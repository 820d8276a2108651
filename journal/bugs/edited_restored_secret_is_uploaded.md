# A part of a redacted secret is uploaded after git has restored it
- Status: fixed
- Scripts: `edited_restored_secret_is_uploaded`
- Finder: a model that tested stashes of redacted text. The same edit in a stash is omitted, as it should be.
- Symptom: `git checkout config`, and a replacement of the last 6 of the secret's 16 characters. The thread has the first 10.
- Cause: `quarantine_unrecorded_remnants` runs only until a checkout has applied the redaction, which also removes the digests of the secret's fragments.
- Fix: A part of a redacted text that git still has is recorded in its file only by `cdg add`, or with evidence that the writer started from the placeholders: a scan that saw them, and then a proof or an unchanged inode. The parts are computed from `HEAD` and the imported commit at each other save, and are those that a redaction itself looks for. An earlier attempt compared every 8 bytes of each edited line, and quarantined a rotated key for its `-----BEGIN` line; a text over 256 bytes has only samples from its middle. A short new key that shares 8 bytes with the old one, and that an editor without the plugin saves by a rename, is a twin: it is quarantined and listed, and `cdg add` records it.
- Test: the scenario; `rotated` and `called` rotate a key with a common prefix
