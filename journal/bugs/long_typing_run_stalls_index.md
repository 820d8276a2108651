# Indexing walks a run of edits again for each character, so a typed thread stays unsearchable
- Status: fixed
- Kind: other
- Scripts: `long_typing_run_stalls_index`
- Finder: a model that tested the cluster
- Trigger: One process saves 600,000 single characters in one file, 100 at a time.
- Symptom: No result after 80 s. 150,000 edits take 32 s of CPU time, against 1 s. The benchmark's thread of 500,000 deltas takes 65 s. On the one of 5 million, the worker exited after 26 minutes, above 2.5 GiB, and started over (one run).
- Expected: The prompt is searchable after the quiet time of 20 s. With a new actor for each save, the worker needs 5 s of CPU time.
- Cause: crates/cdg-index/src/extraction.rs:545 loads the time of each span in each version. crates/cdg-core/src/query/history.rs:124 finds it with `list_deltas().nth()`, which is linear in the run. Stack samples and `perf` confirm it.
- Fix: The extraction decodes the times of each run once, in the order of the history, and keeps one entry for each second.
- Test: the scenario
