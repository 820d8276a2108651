# Downloads through a site node with a slow link fail with "no progress"
- Status: open
- Scripts: `site_downlink_starves_syncs`
- Finder: a model that tested slow and failing links
- Symptom: Downloads through a site node with a slow link fail with "no progress".
- Cause: All sessions of a link share one first-in, first-out stream, in which pongs wait behind every other session's window. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/site_downlink_starves_syncs.py`, an expected failure
