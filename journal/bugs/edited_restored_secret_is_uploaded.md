# A part of a redacted secret is uploaded after git has restored it
- Status: fixed
- Scripts: `edited_restored_secret_is_uploaded`
- Finder: a model that tested stashes of redacted text. The same edit in a stash is omitted, as it should be.
- Symptom: `git checkout config`, and a replacement of the last 6 of the secret's 16 characters. The thread has the first 10.
- Cause: `quarantine_unrecorded_remnants` runs only until a checkout has applied the redaction, which also removes the digests of the secret's fragments.
- Fix: A part of a redacted text that git still has is recorded in its file only by `cdg add`, or by a proven edit of the placeholders. An unchanged inode first counted as evidence too, but `git show HEAD:FILE > FILE` and an old buffer keep it. The parts are computed from `HEAD` and the imported commit at each other save, and are those that a redaction itself looks for. While such a file differs from the recorded one, messages get placeholders for the same parts, because an edit call quotes them. An earlier attempt compared every 8 bytes of each edited line, and quarantined a rotated key for its `-----BEGIN` line; a text over 256 bytes has only samples from its middle. A short new key that shares 8 bytes with the old one, and that has no proof, is a twin: it is quarantined and listed, and `cdg add` records it.
- Test: the scenario; `redirected` and `prefix` are the twins, and `rotated` and `called` rotate the key
- Review: A model that wrote none of the fix found that it missed a file that git restores after the thread has renamed or removed it, or in the next thread. Each path that git has the secret at now counts, which `renamed` and `removed` test. Shell calls and a rotation with or without a commit leaked nothing. [A copy into another file](copied_part_of_secret_is_uploaded.md) does.
