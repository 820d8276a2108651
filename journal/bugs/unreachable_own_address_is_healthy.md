# A node that cannot dial its own address serves no user, but keeps its threads and is reported healthy
- Status: open
- Kind: crashes and hangs
- Known issue: A node that cannot dial its own address serves no user, but keeps its threads and is reported healthy
- Advice: Make sure that each node can connect to its own address
- Scripts: `unreachable_own_address_is_healthy`
- Finder: a model that tested the operator's tools
- Trigger: Clients and peers reach a node, but it does not reach itself: a NAT without hairpinning (`no_hairpin`), or a new pod whose resolver still has its previous IP address (`late_name`).
- Symptom: A sync of its thread with a user's token times out, also through the two other nodes. `cluster status --check` exits 0, no node has a condition, and `/readyz` is 200. So a rolling update would continue.
- Expected: Users sync, or the node hands over its threads and status names the problem.
- Cause: the authenticator reads the token shard through the node's advertised address (crates/cdg-server/src/config.rs:200, authenticator.rs:152). forwarding/probes.rs probes only the other members. The administrator token needs no such read. Read; one run reported "the token shard is unavailable" with that address.
- Elsewhere: the viewer, sign-on, and the index, scan and merger workers also use `create_client_config`.
- Fix: None yet.
- Test: the scenario, an expected failure
