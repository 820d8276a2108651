# At the end of input, `cdg rpc` abandoned an upload that was making progress
- Status: fixed
- Scripts: `rpc_exit_abandons_upload`
- Finder: a model that tested slow and failing links
- Symptom: Behind a site node with a slow uplink, it exited with status 3 after 5 s.
- Cause: Only acknowledged deltas and newly sent bytes counted, and a proxy takes the whole window at once.
- Fix: Stored pieces, blob responses and the node's progress reports count too.
- Test: `crates/cdg/tests/cluster/slow_links.rs::end_of_input_waits_for_an_upload_that_a_proxy_has_buffered`
