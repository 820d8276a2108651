# A sync whose upload is refused never times out on an ordinary uplink
- Status: open
- Scripts: `refused_upload_never_times_out`
- Finder: a model that tested slow and failing links
- Symptom: A sync whose upload is refused never times out on an ordinary uplink.
- Cause: The node reports progress for a slow frame and then refuses it, and the client counts that as progress of the sync. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/refused_upload_never_times_out.py`, an expected failure
