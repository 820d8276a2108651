# Blob uploads through a site node with a slow uplink fail, although the link never stops
- Status: open
- Scripts: `site_uplink_blob_collapse`
- Finder: a model that tested slow and failing links
- Symptom: Blob uploads through a site node with a slow uplink fail, although the link never stops.
- Cause: At its request budget a site node stops answering pings, and it drops progress frames. Clients reconnect, while their old requests stay queued. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/site_uplink_blob_collapse.py`, an expected failure
