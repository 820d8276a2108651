# A new store takes the old nodes' acknowledgement although it can reach the restored cluster
- Status: fixed
- Scripts: `new_store_prefers_isolated_old_cluster`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: Of 16 new stores that each got an acknowledgement, the running restored cluster had the messages of 12.
- Cause: A store uses the first server that answers. The proof for [an unreachable restored cluster](isolated_old_cluster_accepts_new_store.md) does not apply, because another configured server would report the newer timeline.
- Fix: Invariant: a store takes its first acknowledgement only if no configured server answers for another running restore of that cluster. Preferring the later restore would lose the same deltas beside a test restore without `--drill`, which looks the same. So both twins get an error that names both servers. The first session asks for the members in its first flight, and dials only the configured servers that are not among them. A silent one of those delays one first sync on a machine by 2 s in each 10 minutes; a dead one and a silent member delay none. Rejected: asking every server, which costs each new store a connection to every node, and a timeout while one is silent.
- Test: the scenario, which runs both twins, and `silent`. It used to require that the restored cluster wins.
- Review: by a model that did not write it: both twins leave two running clusters with one backup as their ancestor, and the test runs both. The refusal is visible, and all 16 messages arrive afterwards.
