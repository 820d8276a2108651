# A redaction overwrites one of two replacements of an imported secret
- Status: open
- Kind: data loss
- Summary: If two replacements together reuse all of a committed secret, its redaction writes placeholders into one of them
- Known issue: If two threads or branches have replaced different parts of a committed secret, and together reuse all of it, its redaction writes placeholders into one of the new values, also on its author's disk. The command reports that
- Advice: Redact in the thread that has rotated the secret part. Git has the erased characters
- Scripts: `second_replacement_gets_placeholders`
- Finder: a model that fixed [the same loss on the redacting disk](other_threads_replacement_corrupts_rotated_value.md)
- Symptom: The redacting thread changed the host of a URL, and another rotated its password. The other's file has placeholders for the host.
- Cause: The blob cannot keep the whole text. The erased part is intact in the other file, so its checkout finds no remnant to quarantine.
- Fix: None yet. Each replacing branch could record its reused characters as new text before the blob is erased. That needs a pass over all threads before any erasure.
- Test: the scenario, an expected failure
