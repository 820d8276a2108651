# A connection without a token made a node hold 79 MiB
- Status: fixed
- Scripts: `link_memory_before_authentication`
- Finder: a model that tested transports
- Symptom: 20 links without a token grew a node by 1,576 MiB.
- Cause: HTTP/2 buffered a window of 64 MiB for streams that nobody read yet.
- Fix: A node reads 1 KiB of a link before its first valid token, and 32 KiB more on 16 links at a time. The frames that relayed sessions queue share a budget of 512 MiB. So does the unread input of verified links, and a link that exceeds it is closed. The download window of a relayed session, 16 MiB, is still outside these budgets; it needs a valid token.
- Test: `crates/cdg/tests/cluster/unverified_links.rs::node_stops_reading_a_link_without_a_token`, `crates/cdg-server/src/client/relay.rs::clients_that_do_not_read_share_one_budget`
