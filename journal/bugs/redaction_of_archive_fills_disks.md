# One `cdg redact --text` in archived threads fills every node's disk to the last byte, and stops the cluster
- Status: open
- Kind: crashes and hangs
- Known issue: One `cdg redact --text` in archived threads fills every node's disk to the last byte, and stops the cluster
- Scripts: `redaction_of_archive_fills_disks`
- Finder: a model that tested secrets and access
- Trigger: A secret is in many archived threads, whose objects together exceed the nodes' free space: here 470 MB against 312 MiB.
- Symptom: All three disks reach 0 bytes free, reserve included. Uploads fail in every project, and so does `cdg threads delete`, the documented remedy. A one-node cluster was still stuck after three minutes, with 21 erasures pending.
- Expected: The erasure waits for space, or archives each range again, and other work continues.
- Cause: crates/cdg-host/src/archive/recall.rs:68 stores each whole object in the shard again, without the `DiskHeadroom` check that migrations have. The redaction counts as an upload, so the range stays for another `idle_seconds`. Read.
- Elsewhere: The guide recommends small disks with a bucket, and gives no headroom for this.
- Fix: None yet.
- Test: the scenario, an expected failure
