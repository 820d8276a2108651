# A sync fails with "no progress" while another process on its store is downloading for it
- Status: open
- Scripts: `shared_download_times_out`
- Finder: a model that tested slow and failing links
- Symptom: A sync fails with "no progress" while another process on its store is downloading for it.
- Cause: A session without the download lease counts only cursor changes as progress, and one large item changes none. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/shared_download_times_out.py`, an expected failure
