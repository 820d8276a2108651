# `cdg threads` lists an old size after a restart of the host
- Status: fixed
- Scripts: `thread_size_stale_after_restart`
- Finder: a model that tested the operator's tools
- Symptom: After a host restarted during a live session, a thread of 6 MB was listed with 63 bytes until its next upload.
- Cause: The catalog record is written every 60 s and at the end of the last session, and the next host never compared it with the log.
- Fix: A host that loads a thread records the log's size if that is larger. The last activity can still be up to 60 s too early, because the log has no upload times.
- Test: the scenario `thread_size_stale_after_restart`
