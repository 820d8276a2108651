# A site node loses its cache in an outage of 18 s
- Status: open
- Scripts: `site_cache_lost_in_short_outage`
- Finder: a model that tested slow and failing links
- Symptom: A site node loses its cache in an outage of 18 s.
- Cause: TCP's last retransmission before the 20 s `TCP_USER_TIMEOUT` is at about 13 s, and a closed link empties its cache. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/transport/site_cache_lost_in_short_outage.py`, an expected failure
