# Repeated external IDs made `list_messages` take minutes
- Status: fixed
- Scripts: `repeated_external_ids_stall_reads`
- Finder: a model that tested the engine
- Symptom: With eight copies of 2,000 messages, it took 89 s instead of 0.4 s.
- Cause: The copies of each message were loaded in turn, so each load decoded a whole chunk again.
- Fix: Listings and the state hash load all copies once for each batch, in the order of their chunks.
- Test: `crates/cdg-client/tests/store/repeated_messages.rs::repeated_messages_are_compared_in_the_order_of_their_chunks`
