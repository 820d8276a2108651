# A redacted binary file that returns keeps its secret on disk
- Status: open
- Scripts: `restored_binary_keeps_secret_on_disk`
- Finder: a model that tested the core
- Symptom: The original of a redacted binary file was copied back into a checkout. Every clone got placeholders or an empty file, while that checkout kept the original without a warning.
- Cause: The new delta names the redacted blob. A checkout compared recorded files with the disk only after a new redaction, and none followed, because the cluster's scan sees only placeholders.
- Fix: Partial. A file that is recorded with a blob that has redacted ranges gets its own base, so the next checkout rewrites it. Cost: that also holds after `--path` and `--allow`, because a blob's redaction is permanent. Remaining: a blob that is erased as a whole only causes a warning. Rewriting that file would empty what may be its last copy. Refusing to record it was tried and undone: a refused file leaves the index, so its later removal reached no other checkout.
- Test: `tests/scenarios/secrets/restored_binary_keeps_secret_on_disk.py`, whose case `whole` is an expected failure
