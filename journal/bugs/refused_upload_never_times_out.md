# A sync whose upload was refused never timed out on an ordinary uplink
- Status: fixed
- Scripts: `refused_upload_never_times_out`
- Finder: a model that tested slow and failing links
- Symptom: With full disks, a client sent one message 200 times, and its sync had no answer after 130 s.
- Cause: A node reports progress while a frame arrives, also if it then refuses it.
- Fix: After a refusal of deltas or blobs, those reports count only once the cluster has stored something again. The retries back off, and travel in pieces.
- Test: `crates/cdg-host/tests/protocol/interruptions.rs::refused_upload_times_out_although_its_bytes_arrive`
