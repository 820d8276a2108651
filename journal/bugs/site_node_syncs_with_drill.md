# A restore drill at a former member's address acknowledges production's deltas
- Status: fixed
- Scripts: `site_node_syncs_with_drill`
- Finder: a model that tested the operator's tools
- Symptom: A removed member's machine ran a drill. The site node still dialed it, so a delta was acknowledged only by the drill, and its store then refused production.
- Cause: A site node never forgot an address, and did not compare restores.
- Fix: It reads the status on each new link, and refuses a node of another restore while a majority of the known cluster answers within 5 s. It also forgets removed members. Costs: one round trip for each new link; on a restored cluster with a silent member, the first sync after a site node starts takes 5 s longer. A client whose own `CDG_SERVER` lists the drill applies the same rule when its store meets a new restore, with 2 s. Costs: after a real restore, each process asks its servers for their status once, and waits those 2 s if a listed address is silent and no member; if a majority of the old nodes still runs at listed addresses, a store stays with them until they stop. A store that has never synced has no cluster to compare, and a client that reaches only the drill sees a real restore: both are cases of [isolated_old_cluster_accepts_new_store](isolated_old_cluster_accepts_new_store.md), whose two clusters give the same evidence and need the opposite answer.
- Test: the scenario `site_node_syncs_with_drill`
