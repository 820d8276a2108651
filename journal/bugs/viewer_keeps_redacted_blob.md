# A node's viewer keeps a redacted blob while no erasure is pending
- Status: fixed
- Scripts: `viewer_keeps_redacted_blob`
- Finder: a model that tested secrets
- Symptom: For up to 60 s after another thread's redaction, the viewer stored and served the text, with `cdg_pending_erasures` at 0.
- Cause: The live replica asked for blob redactions once a minute, and the metric counted only the storage.
- Fix: The replica syncs every 2 s. Each read of the metric makes every replica sync and finish its erasures, and counts those that do not. Cost: a request for metrics can take 2 s.
- Test: `crates/cdg/tests/cluster/viewer.rs::erasure_is_pending_while_a_paused_viewer_holds_the_text`
- Scenario: keep
