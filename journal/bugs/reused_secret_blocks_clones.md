# After a redaction of an imported secret that two branches have edited, the thread cannot be cloned
- Status: fixed
- Kind: crashes and hangs
- Scripts: `reused_secret_blocks_clones`
- Finder: a model that tested the core
- Symptom: `main` rotated the password of a committed URL, and a fork changed its host. After the redaction, every clone failed with "is being searched for a redacted text".
- Cause: The branches together reused every character, so the blob kept the whole text, and the sweep waited for its erasure.
- Fix: A branch whose replacement would complete a whole copy keeps nothing of it; `main` comes first. See [the same case between threads](other_threads_replacement_corrupts_rotated_value.md).
- Test: the scenario, which also checks the new value
