# An offline redaction exceeds its timeout
- Status: fixed
- Scripts: `offline_redaction_exceeds_timeout`
- Finder: a model that fixed redaction
- Symptom: `cdg redact --timeout-ms 200` took 48 s without a reachable cluster.
- Cause: `SilenceExtension` adds 16 round trips to a silence timeout, and the kernel reports a default of 1 s for a socket that has not connected. Each request therefore waited 16 s longer.
- Fix: Only a connected socket extends a timeout, in every command.
- Test: `crates/cdg-sync/src/requests.rs::round_trip_extends_a_silence_timeout_but_no_deadline`
- Scenario: keep
