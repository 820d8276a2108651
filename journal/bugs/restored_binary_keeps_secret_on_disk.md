# A redacted binary file that returns keeps its secret on disk
- Status: open
- Kind: wrong answers
- Known issue: If the very bytes of a redacted binary file return to a checkout, even after `--allow`, it keeps them, with a warning, while others get placeholders or an empty file. A later redaction overwrites that copy too
- Advice: Keep the copy at an ignored path
- Scripts: `restored_binary_keeps_secret_on_disk`
- Finder: a model that tested the core
- Symptom: The original of a redacted binary file was copied back into a checkout. Every clone got placeholders or an empty file, while that checkout kept the original without a warning.
- Cause: The new delta names the redacted blob. A checkout compared recorded files with the disk only after a new redaction, and none followed, because the cluster's scan sees only placeholders.
- Fix: Only a warning. An attempt gave such a file its own base, so that the next checkout rewrote it. It was undone: a model that checked it redacted a word by mistake, ran `--allow` and moved the original back, and the sync overwrote that last intact copy. The store learns of `--allow` only after recording the file, and a mistaken `--path` has none, so a repair and a returning secret give the same evidence. Refusing to record the file was tried and undone too: a refused file leaves the index, so its later removal reached no other checkout.
- Test: `tests/scenarios/secrets/restored_binary_keeps_secret_on_disk.py`, an expected failure. Its cases `warning` pass, and cover the overwritten copy.
