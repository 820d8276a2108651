# A redacted text over 256 KiB stays in other threads and later uploads
- Status: open
- Kind: other
- Known issue: `cdg redact --text` of over 256 KiB does not search the cluster's other threads or later uploads; it exits 1
- Advice: Redact the text in parts
- Scripts: `long_secret_returns`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: For a text of 300,000 bytes, the command reported that it set no fingerprint, and that the cluster's threads were not searched.
- Cause: A fingerprint and an administrative request are limited to 256 KiB. Unlike [a short text](short_secret_returns.md), a long one has no twin.
- Fix: None yet. The command could search for the text in parts by itself.
- Test: the scenario, an expected failure
