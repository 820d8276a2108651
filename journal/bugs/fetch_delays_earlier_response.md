# A fetch of pending text also holds back the responses to earlier requests
- Status: open
- Scripts: `fetch_delays_earlier_response`
- Finder: a model that tested the local store and the clients
- Symptom: A fetch of pending text also holds back the responses to earlier requests.
- Cause: The fetch blocks with the session lock held and the output unflushed. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/clients/fetch_delays_earlier_response.py`, an expected failure
