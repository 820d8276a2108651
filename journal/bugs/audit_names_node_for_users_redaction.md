# The audit log attributes a user's redaction to "node" in every thread that their repository lacks
- Status: fixed
- Kind: security
- Scripts: `audit_names_node_for_users_redaction`
- Finder: a model that tested secrets and access
- Trigger: Bob runs `cdg redact --text TEXT`, with or without `--no-wait`. Only Alice's thread has the text, and his repository lacks that thread.
- Symptom: The thread has `node write` and `node redact`. So `cdg audit --user bob` omits it. A writer can erase text in all other threads of a project, and no event names them.
- Expected: A `redact` event of `bob`.
- Cause: crates/cdg-host/src/shard_host/uploads.rs:179 names the uploader. The scan worker uploads with the node's token (crates/cdg-server/src/redaction/worker.rs:57), and names the user only as the author (line 135). Read.
- Elsewhere: setting a fingerprint and `--allow` write no event either (observed).
- Fix: The events of an upload by the scan worker name the authors of its redactions, which are the users who requested them. Setting a fingerprint and `--allow` still have no event of their own.
- Test: the scenario
