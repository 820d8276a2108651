# The viewer of a node that is cut off keeps serving a redacted secret and a deleted thread
- Status: fixed
- Kind: security
- Scripts: `cut_off_viewer_serves_redacted_text`
- Finder: a model that tested secrets and access
- Trigger: A node has a thread open in its viewer, and loses its links to the other two nodes. Browsers still reach it. `cdg redact --text` says "no longer serves" and exits 0, or `cdg threads delete` succeeds.
- Symptom: It returns the secret. That needs the administrator token; the node refused a user's token after those 15 s.
- Expected: 15 s later, a new `read_file` query on that node fails or has placeholders.
- Cause: crates/cdg-server/src/viewer/live_replica.rs:95-113. `is_ready` ends only when the host refuses or reports a deletion. A failed probe merely sets `sync_error`. Read; journal/redaction-sweep.md mentions it, but the guarantee and the known issues do not.
- Elsewhere: none found. Searches confirm their leadership first.
- Fix: A worker answers only if a successful sync has started within 6 s, and otherwise syncs first. Cost: a node's viewer shows no thread whose shard is unavailable.
- Test: the scenario
