# An interrupted adoption leaves threads behind as acknowledged
- Status: fixed
- Scripts: `interrupted_adoption_skips_threads`
- Finder: a model that followed up leads
- Symptom: `cdg status` said "all acknowledged" with most threads missing from the new cluster.
- Cause: Only timelines were compared, and they are equal in unrelated clusters.
- Fix: An adoption first marks every thread as unsynced, durably.
- Test: `repository::an_unfinished_adoption_is_not_reported_as_acknowledged`
