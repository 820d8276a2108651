# A few seconds of read errors on all nodes delete their intact segments
- Status: fixed
- Kind: data loss
- Scripts: `transient_read_errors_delete_segments`
- Finder: a model that tested the core
- Symptom: After 5 s of EIO on three nodes, none had a segment, and a forced recovery failed. One failed read of each manifest made all three quarantine their directories.
- Cause: One EIO counted as corruption, and a repair discards the damaged data before a peer has supplied it.
- Fix: An I/O error proves no damage, so the node exits and changes nothing, as after a failed sync. The cost is availability: a node with a lasting bad sector no longer repairs itself, and needs an empty disk. Retries and probes of other blocks were rejected, because neither tells a long outage from a bad sector. Keeping the file until the repair ends would also need a way to withdraw the recorded damage.
- Test: the scenario
