# Two interrupted forced recoveries leave shards without a host, with all three nodes running
- Status: open
- Scripts: `interrupted_forced_recoveries_block_shards`
- Finder: a model that tested the documented limits
- Symptom: Two interrupted forced recoveries leave shards without a host, with all three nodes running.
- Cause: Two nodes hold different uncommitted recovery IDs, and the third cannot choose. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/interrupted_forced_recoveries_block_shards.py`, an expected failure
