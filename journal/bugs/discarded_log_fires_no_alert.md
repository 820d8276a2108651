# `CdgLogDiscarded` does not fire when a node returns after a long outage and discards acknowledged entries
- Status: fixed
- Kind: wrong answers
- Scripts: `discarded_log_fires_no_alert`
- Finder: a model that tested the operator's tools
- Trigger: The alert's own case. A node is absent during `force-recover`, and returns when Prometheus has no sample of it from the last hour. The script starts Prometheus during the outage in place of that wait, with the files of deploy/.
- Symptom: The node discards its logs before its first scrape. Prometheus stores `cdg_discarded_logs_total` = 4, and no alert is pending or firing.
- Expected: The alert fires.
- Cause: deploy/alerts.yml:24 uses `increase(...[1h])`, which is 0 for a series whose first sample is already above 0. Confirmed by the control.
- Elsewhere: `cdg_damaged_blocks_total` in `CdgDiskDamaged`, for damage that is found at start (not run). That rule already avoids the mistake for `cdg_disk_repairs_total`.
- Fix: Both rules also fire for a series above 0 that had no sample an hour earlier. Cost: a new Prometheus server fires them for an hour for older counts. As an expected failure, the scenario could pass by chance, if a scrape fell between the node's start and its discard.
- Test: the scenario, and `deploy/alerts.test.yml`
