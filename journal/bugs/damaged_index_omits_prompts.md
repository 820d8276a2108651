# A flipped bit in a running node's index silently omits search results
- Status: fixed
- Scripts: `damaged_index_omits_prompts`
- Finder: a model that tested the links from edits to prompts
- Symptom: A flipped bit in a running node's index silently omits search results.
- Cause: Checksums were verified only when the worker started, and a merge gave damaged records a valid checksum.
- Fix: The worker verifies the inputs of each merge, and all files continually. Damage ends it, and the next worker rebuilds the index. Queries between the damage and the next verification can still miss results: verifying each read would need the term dictionaries in memory. Cost: a low-priority thread reads up to 8 MiB/s on average. Pausing for 100 times the duration of a pass was tried first: on a saturated machine, 6 of 8 runs did not find the damage within 30 s.
- Test: `tests/scenarios/links/damaged_index_omits_prompts.py`
- Scenario: keep
