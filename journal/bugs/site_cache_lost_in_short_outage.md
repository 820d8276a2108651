# A site node loses its cache in an outage of 18 s
- Status: fixed
- Scripts: `site_cache_lost_in_short_outage`
- Finder: a model that tested slow and failing links
- Symptom: A site node loses its cache in an outage of 18 s.
- Cause: TCP's last retransmission before the 20 s `TCP_USER_TIMEOUT` was at about 13 s, and a closed link empties its cache.
- Fix: A site node limits the delay between a link's retransmissions with `TCP_RTO_MAX_MS`, to 1 s or eight round trips, so that a deeply queued link does not retransmit needlessly. The timeout is 24 s. Cost: a dead link is replaced 4 s later. That option needs Linux 6.15; an older kernel keeps the cache only through about 12 s. A `TCP_USER_TIMEOUT` of 45 s alone did not help: the link stays silent until its next retransmission, so the session takes another link, and each link has its own cache. A cache that outlives its link needs a new link protocol.
- Test: the scenario `site_cache_lost_in_short_outage`
