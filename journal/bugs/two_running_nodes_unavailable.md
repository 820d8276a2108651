# A thread does not sync although two of its three nodes run
- Status: open
- Scripts: `two_running_nodes_unavailable`
- Finder: a model that tested the documented limits
- Symptom: If a second node restarts or dies around the time of the first one's outage, a thread does not sync although two of its three nodes run.
- Cause: A restarted node waits for all other voters, and a demoted voter needs both others for its promotion. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/two_running_nodes_unavailable.py`, an expected failure
