# A site node loses its cache in an outage of 18 s
- Status: open
- Scripts: `site_cache_lost_in_short_outage`
- Finder: a model that tested slow and failing links
- Symptom: A site node loses its cache in an outage of 18 s.
- Cause: TCP's last retransmission before the 20 s `TCP_USER_TIMEOUT` is at about 13 s, and a closed link empties its cache. No fix has confirmed this.
- Fix: none yet. A `TCP_USER_TIMEOUT` of 45 s did not help. Probably the link stays silent until its next retransmission, so the session takes another link, and each link has its own cache. Not tried: `TCP_RTO_MAX_MS` needs Linux 6.15, and would retransmit needlessly on a deeply queued link; a cache that outlives its link needs a new link protocol.
- Test: `tests/scenarios/transport/site_cache_lost_in_short_outage.py`, an expected failure
