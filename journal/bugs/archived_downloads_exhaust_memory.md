# Concurrent downloads of archived threads make a node's memory grow without bound
- Status: open
- Kind: crashes and hangs
- Known issue: Concurrent downloads of archived threads make a node's memory grow without bound
- Scripts: `archived_downloads_exhaust_memory`
- Finder: a model that tested the cluster
- Trigger: Plain use, default limits. 120 new replicas each download another archived thread of 12 MB from one node. The bucket answers without errors.
- Symptom: The node's resident memory reached 15.3 and 12.6 GiB, and it read 29 and 25 GB for 1.4 GB of objects. The script now stops at 3 GiB. Without archiving, the peak is 452 MiB. Ten downloads of 16 MB take 497 MiB and read each object once.
- Expected: The node stays near its budgets (560 MiB), and reads each object about once.
- Cause: crates/cdg-server/src/archive/service.rs:207,223 and segment_cache.rs:40 (read). Each miss spawns five reads of 2 MiB, and nothing limits the reads in progress. Beyond about 25 threads, the cache evicts reads that are still running. Their bytes leave the budget, their results are discarded, and the next miss starts them again.
- Elsewhere: The index worker and the redaction scans use the same cache.
- Fix: None yet.
- Test: the scenario, an expected failure
