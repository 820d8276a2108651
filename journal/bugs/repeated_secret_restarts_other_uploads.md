# An upload on a slow link never finishes while another replica keeps uploading a redacted text
- Status: open
- Kind: crashes and hangs
- Known issue: An upload on a slow link never finishes while another replica keeps uploading a redacted text
- Advice: Stop the agent that still uses the secret
- Scripts: `repeated_secret_restarts_other_uploads`
- Finder: a model that tested the cluster
- Trigger: Plain use on a slow link. After `cdg redact --text`, a connected agent still uses the secret in a message every 2 s. A laptop at 8 Mbit/s uploads 6 MB of 2 kB messages, none with the secret, to that thread.
- Symptom: After 60 s the laptop has sent 58 MB, and 1,830 to 3,038 of its 4,096 deltas are unacknowledged. One message of 8 MB behaves alike. The error names no cause.
- Expected: The upload takes about 7 s.
- Cause: crates/cdg-host/src/shard_host/secret_checks.rs:172 (read). Each redaction that the host makes for an upload erases the unfinished pieces of all other sessions, which start their 4 MiB chunk again. protocol.md documents the erasure, but this redaction names only deltas of another upload.
- Elsewhere: shard_host/uploads.rs:142, for each redaction by a client or a scan; pieces.rs:167, for each new fingerprint.
- Fix: None yet.
- Test: the scenario, an expected failure
