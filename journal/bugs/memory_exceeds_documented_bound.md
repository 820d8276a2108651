# Memory grows beyond its documented bound
- Status: open
- Kind: other
- Known issue: Under long load, the memory of nodes, index workers and live replicas grows beyond its documented bound
- Advice: Restart the process
- Expected failure: `paged_index::the_index_of_live_writers_stays_within_the_memory_budget`
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: Under long load, the memory of nodes, index workers and live replicas grows beyond its documented bound.
- Cause: Each save that is a merge adds 26 to 37 bytes outside a replica's budget. The growth of nodes and workers is not diagnosed.
- Fix: none yet.
- Test: `paged_index::the_index_of_live_writers_stays_within_the_memory_budget` in `cdg-core`, an expected failure. It covers replicas.
