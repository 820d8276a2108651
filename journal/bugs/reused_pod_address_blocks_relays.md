# After pods reuse each other's IP addresses, a node keeps relaying to the wrong one, and status is healthy
- Status: open
- Kind: crashes and hangs
- Known issue: After pods reuse each other's IP addresses, a node keeps relaying to the wrong one, and status is healthy
- Advice: Restart the pod that kept running
- Scripts: `reused_pod_address_blocks_relays`
- Finder: a model that tested the operator's tools
- Trigger: A rare combination. One supplied certificate names every pod, as kubernetes.md requires. Two pods stop, and return with each other's IP addresses. DNS is correct before they start.
- Symptom: Its syncs of their threads fail as `unavailable`, while status is healthy and `/readyz` is 200. In a run with 3 s of stale DNS, they still failed after 60 s, with "redirected to" the host.
- Expected: A client that reaches only the third pod, as behind the service, syncs.
- Cause: crates/cdg-client/src/sync/resolver.rs answers with the previous address. `dial_link` (crates/cdg-server/src/forwarding/links.rs:197) checks only the certificate, not the node ID, and keeps the link while it is open. The wrong node also answers the probes of forwarding/probes.rs. The peer port does check the ID. Read.
- Elsewhere: site nodes and `--plaintext` clusters use the same links (not run).
- Fix: None yet.
- Test: the scenario, an expected failure
