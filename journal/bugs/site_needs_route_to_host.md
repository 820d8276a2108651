# A site node could not sync without a route to the host
- Status: fixed
- Scripts: `site_needs_route_to_host`
- Finder: a model that tested transports
- Symptom: Its syncs timed out, although it reached two healthy members.
- Cause: It followed each redirect, and never let a member relay.
- Fix: The redirecting member relays if the host fails or does not answer in 2 s.
- Test: `crates/cdg/tests/cluster/partitions.rs::site_node_that_cannot_reach_the_host_uses_another_member`
