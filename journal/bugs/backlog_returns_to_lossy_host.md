# A large backlog kept leaving a working relay for a host that it could not upload to
- Status: fixed
- Scripts: `backlog_returns_to_lossy_host`
- Finder: a model that tested slow and failing links
- Symptom: On a route to the host that drops large packets, a sync of 20,000 deltas never finished.
- Cause: The host's handshake succeeded, and each new session forgot that the last one had stalled there.
- Fix: After two sessions have stalled on one node, a relayed session does not move there for five minutes.
- Test: `crates/cdg-sync/src/stalls.rs::host_is_avoided_for_five_minutes_after_its_second_stall`
- Scenario: keep
