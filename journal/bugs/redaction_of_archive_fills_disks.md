# One `cdg redact --text` in archived threads fills every node's disk to the last byte, and stops the cluster
- Status: fixed
- Kind: crashes and hangs
- Scripts: `redaction_of_archive_fills_disks`
- Finder: a model that tested secrets and access
- Trigger: A secret is in many archived threads, whose objects together exceed the nodes' free space: here 470 MB against 312 MiB.
- Symptom: All three disks reach 0 bytes free, reserve included. Uploads fail in every project, and so does `cdg threads delete`, the documented remedy. A one-node cluster was still stuck after three minutes, with 21 erasures pending.
- Expected: The erasure waits for space, or archives each range again, and other work continues.
- Cause: Every thread recalled its objects at once, whatever the free space, and kept them for another `idle_seconds`.
- Fix: Running recalls share a sixth of the headroom beyond 32 MiB, and the others wait. While space is scarce, a pass archives threads with redactions before they are idle. Cost: an erasure waits on a nearly full disk.
- Test: the scenario `redaction_of_archive_fills_disks`; `running_recalls_share_a_part_of_the_headroom`
