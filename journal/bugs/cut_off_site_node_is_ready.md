# A site node that reaches no member answers `/readyz` with 200
- Status: open
- Kind: wrong answers
- Known issue: A site node that reaches no member answers `/readyz` with 200
- Advice: Monitor a site node with a sync through it
- Scripts: `cut_off_site_node_is_ready`
- Finder: a model that tested the operator's tools
- Trigger: Cut a site node's links to all members for 55 s, which is beyond the 20 s that its links survive.
- Symptom: 200, while a sync through it times out.
- Expected: 503, so that a load balancer uses another site node or a member.
- Cause: crates/cdg-server/src/site.rs:113 reports only the validity of the certificate. Read.
- Elsewhere: a site node has no `/metrics`, and status shows `-` for its reachability, so neither its failure nor its expiring certificate raises an alert (read).
- Fix: None yet.
- Test: the scenario, an expected failure
