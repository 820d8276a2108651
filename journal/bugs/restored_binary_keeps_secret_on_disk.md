# A redacted binary file that returns keeps its secret on disk
- Status: fixed
- Scripts: `restored_binary_keeps_secret_on_disk`
- Finder: a model that tested the core
- Symptom: The original of a redacted binary file was copied back into a checkout. Every clone got placeholders or an empty file, while that checkout kept the original without a warning.
- Cause: The new delta names the redacted blob. A checkout compared recorded files with the disk only after a new redaction, and none followed, because the cluster's scan sees only placeholders.
- Fix: The file is [quarantined](../quarantine.md): a repair and a returning secret give the same evidence, so its bytes stay on that disk, `cdg sync` exits 1 and names it, and `cdg restore` erases it. Two earlier attempts were undone: rewriting the file destroyed the last intact copy after a mistaken redaction, and dropping it from the index hid its later removal.
- Test: `tests/scenarios/secrets/restored_binary_keeps_secret_on_disk.py`, which runs both twins
