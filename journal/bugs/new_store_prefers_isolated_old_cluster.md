# A new store takes the old nodes' acknowledgement although it can reach the restored cluster
- Status: open
- Kind: data loss
- Known issue: If old nodes return after a restore at new addresses, a new store that lists both clusters may sync with the old one although the restored one is running. Its deltas are lost if it never syncs again
- Advice: Stop and disable the old nodes before a restore, and remove them from `CDG_SERVER`
- Scripts: `new_store_prefers_isolated_old_cluster`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: Of 16 new stores that each got an acknowledgement, the running restored cluster had the messages of 12.
- Cause: A store uses the first server that answers. The proof for [an unreachable restored cluster](isolated_old_cluster_accepts_new_store.md) does not apply, because another configured server would report the newer timeline.
- Fix: None yet. A store without a timeline could ask every configured server before its first upload.
- Test: the scenario, an expected failure
