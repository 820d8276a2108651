# A backlog of 10,000 deltas keeps leaving a working relay for a host that it cannot upload to
- Status: open
- Scripts: `backlog_returns_to_lossy_host`
- Finder: a model that tested slow and failing links
- Symptom: A backlog of 10,000 deltas keeps leaving a working relay for a host that it cannot upload to.
- Cause: Every session with a large backlog moves to the host, and `open_socket` clears the delay that should prevent the next move. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/backlog_returns_to_lossy_host.py`, an expected failure
