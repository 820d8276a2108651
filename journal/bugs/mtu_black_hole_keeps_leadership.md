# A leader that cannot replicate keeps its shards
- Status: open
- Scripts: `mtu_black_hole_keeps_leadership`
- Finder: a model that tested the core
- Symptom: With few shards, a node whose large packets are dropped keeps leading, and its threads do not sync.
- Cause: Elections depend only on the control lane, and a leader whose commit index stalls never resigns. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/mtu_black_hole_keeps_leadership.py`, an expected failure
