# A checkout decodes a chunk for each message
- Status: fixed
- Scripts: `checkout_rereads_transcripts`
- Finder: the first full-size `cdg-bench storm --profile mixed --seed 41 --watch`, on 38 machines at e01c9c73
- Symptom: Most watchers were ready after 15 s with 9.7 s of CPU. Four, each on another machine, took 60 to 134 s, and four other machines had not finished after 240 s.
- Cause: A head with more than `MAX_SEPARATE_TIP_COUNT` (8) tips that contains the directory's base needs no merge. With 2 to 8 tips, `reconcile_changes` merges them one at a time. For each delta at a position with concurrent insertions, `SourceKeys::list_keys` then reads the external ID of its cause with `get_run`, which decodes the whole chunk and its transcript. The order is that of the text, and the chunk cache has 16 MiB, so the reads keep evicting each other's chunks. That the cluster's slow watchers had such a head early in their download is inferred: they were not profiled.
- Measurements: With the same input, `--processes 6` has no slow watcher (6.3 to 7.9 s of CPU). With a benchmark changed to upload only the backlogs of replicas 0 to 7 first, and the others later, all three watchers were unfinished after 339 s of CPU. In their profile, `list_keys` had 85% of the first 20 s.
- Tried: `get_run_header` reads the whole transcript for a message too. With `ChunkPart::Headers`, the cache still evicts, and `list_keys` had 93% of the profile.
- Fix: A miss keeps the keys of all messages of its chunk, so one merge decodes each chunk's headers once for them. In the changed benchmark, one watcher of a development build then finished the whole storm with 33 s of CPU, 620 MiB and the expected state hash. The up to seven merges remain: about 20 s of that CPU, with `Graph::is_ancestor` at 35% and `list_keys` at 19%. The fix has not run on many machines.
- Test: the scenario counts the bytes that `cdg sync` reads for 60 MB of messages: 558 MB at e01c9c73, 680 MB with release 0.3.1, and 32 MB at e01c9c73 if the writers edit in the order of the text.
