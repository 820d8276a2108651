# A deletion while the index writes a large thread empties every search on the node
- Status: open
- Kind: crashes and hangs
- Known issue: A deletion while the index writes a large thread empties every search on the node
- Advice: Repeat a search that warns of shards that did not answer
- Scripts: `deletion_blocks_search_beside_large_prompt`
- Finder: a model that tested the cluster
- Trigger: A rare combination. One project uploads a prompt of 60 MiB of base64. While the node indexes it, delete any thread. Search a third project.
- Symptom: It waits 5 s and exits 0 with no result and "shards that did not answer: 2". With three such prompts, searches failed for about 15 to 20 s for each, and `cdg_pending_erasures` stayed at 1 meanwhile.
- Expected: The search lists its indexed prompt, as it does without the deletion.
- Cause: crates/cdg-index/src/worker.rs:224 erases records on the thread that answers queries. crates/cdg-index/src/storage/mod.rs:245 takes the writer's lock and waits for the commit of the large thread, even if the deleted thread has no records (read).
- Elsewhere: A redaction takes the same path, and so does `erase_shard` (read).
- Fix: None yet.
- Test: the scenario, an expected failure
