# A redacted text over 256 KiB stays in other threads and later uploads
- Status: fixed
- Scripts: `long_secret_returns`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: For a text of 300,000 bytes, the command reported that it set no fingerprint, and that the cluster's threads were not searched.
- Cause: A fingerprint and an administrative request are limited to 256 KiB. Unlike [a short text](short_secret_returns.md), a long one has no twin.
- Fix: The command divides a text whose JSON exceeds 192 KiB into parts of equal size, and searches for each and gives it a fingerprint. Cost: a part of at least 16 KiB is also erased where it occurs alone.
- Test: the scenario
