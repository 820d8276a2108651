# The redaction scan fills a node's disk
- Status: fixed
- Scripts: `redaction_scan_fills_node_disk`
- Finder: a model that tested the cluster
- Symptom: `cdg redact --text` failed on a thread that was larger than its host's free space, and each retry filled the disk again.
- Cause: The scan, like the viewer, downloaded the thread into the data directory regardless of the reserve.
- Fix: Both use a temporary store, whose files move to memory when a write would leave less than twice the reserve. Cost: that memory counts against `viewer_memory_mib`. A thread that exceeds both limits fails with an error that names the setting.
- Test: `crates/cdg-client/src/store/temporary.rs::writes_beyond_the_free_space_stay_readable_and_off_the_disk`
- Scenario: keep
