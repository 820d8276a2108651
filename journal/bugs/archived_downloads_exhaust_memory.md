# Concurrent downloads of archived threads make a node's memory grow without bound
- Status: fixed
- Kind: crashes and hangs
- Scripts: `archived_downloads_exhaust_memory`
- Finder: a model that tested the cluster
- Trigger: Plain use, default limits. 120 new replicas each download another archived thread of 12 MB from one node. The bucket answers without errors.
- Symptom: The node's resident memory reached 15.3 and 12.6 GiB, and it read 29 and 25 GB for 1.4 GB of objects. The script now stops at 3 GiB. Without archiving, the peak is 452 MiB. Ten downloads of 16 MB take 497 MiB and read each object once.
- Expected: The node stays near its budgets (560 MiB), and reads each object about once.
- Cause: Nothing limited the reads in progress. The cache evicted them while they ran, and the next miss started them again.
- Fix: Transfers share 32 MiB, and the others wait in order. Only finished reads are evicted, and none starts ahead while twelve are running.
- Test: the scenario `archived_downloads_exhaust_memory`
