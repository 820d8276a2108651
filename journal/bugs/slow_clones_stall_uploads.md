# Slow or paused clones stalled the blob uploads of every other client of their node
- Status: fixed
- Scripts: `slow_clones_stall_uploads`
- Finder: a model that tested slow and failing links
- Symptom: Beside 14 slow clones, an upload of 5 MB took 25 s instead of 0.1 s.
- Cause: Pipelined reads held the node's whole request budget while they waited for their clients.
- Fix: Reads have a budget of their own, which costs up to 32 MiB more for a node. A connection that waits for a budget continues as soon as its exempt share is free.
- Test: `crates/cdg/tests/cluster/slow_links.rs::clients_that_do_not_read_stall_no_upload`
