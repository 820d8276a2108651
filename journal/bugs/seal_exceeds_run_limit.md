# A seal wrote a chunk that no decoder accepted
- Status: fixed
- Scripts: `seal_exceeds_run_limit`, `seal_corrupts_new_replica`
- Finder: a model that tested the clients
- Symptom: After about 130,000 short streamed messages, every read and sync of the store failed as `corrupt`.
- Cause: Joining bounded a chunk by its decoded size only, and a message group encodes two runs in two bytes. The seal then deleted the old chunks without decoding the new one.
- Fix: Groups are also bounded by their run count. Stores and nodes decode each joined chunk before it replaces anything, which costs one more decoding for each join. Nodes were not affected, because their bound also counts deltas. A store now reads its own chunks without the run limit and divides them for the upload, so stores that 0.2 or 0.3 sealed this way open whole. The limit on the wire is unchanged.
- Test: `crates/cdg-client/tests/store/run_limit.rs::joined_chunks_stay_within_the_run_limit`, `crates/cdg/tests/rpc/large_saves.rs::a_stored_chunk_above_the_run_limit_is_read_and_uploaded`
