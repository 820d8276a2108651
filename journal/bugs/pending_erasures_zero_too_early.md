# `cdg_pending_erasures` is 0 before the text has left the disks
- Status: fixed
- Scripts: `pending_erasures_zero_too_early`
- Finder: a model that tested the cluster
- Symptom: All nodes reported 0 when `cdg redact` returned, while their files held the text.
- Cause: The metric counted only tombstones and obsolete files.
- Fix: It also counts replicas that are not current, unapplied erasures, unfinished rewrites and blob erasures, an index that has not confirmed the latest erasure, and the copies of the scan and the viewer. Cost: it is above 0 whenever a node cannot rule out an erasure.
- Test: `crates/cdg/tests/cluster/viewer.rs::no_file_holds_redacted_text_once_no_node_has_a_pending_erasure`, `crates/cdg-node/tests/node.rs::an_acknowledged_erasure_is_pending_until_every_disk_has_applied_it`
