# A node that cannot finish its recovery stays a voter
- Status: open
- Scripts: `recovering_voter_is_never_demoted`
- Finder: a model that tested the core
- Symptom: Restarting both ends of one cut link, in turn, stops every thread.
- Cause: The first node waits for the other's report, but is not demoted. After its own restart, the other waits too. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/cluster/recovering_voter_is_never_demoted.py`, an expected failure
