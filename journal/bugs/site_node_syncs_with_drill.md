# A restore drill at a former member's address acknowledges production's deltas
- Status: open
- Scripts: `site_node_syncs_with_drill`
- Finder: a model that tested the operator's tools
- Symptom: A removed member's machine ran a drill. The site node still dialed it, so a delta was acknowledged only by the drill, and its store then refused production.
- Cause: A site node never forgot an address, and did not compare restores.
- Fix: It reads the status on each new link, and refuses a node of another restore while a majority of the known cluster answers within 5 s. It also forgets removed members. Costs: one round trip for each new link; on a restored cluster with a silent member, the first sync after a site node starts takes 5 s longer. Still open for a client whose own `CDG_SERVER` lists the drill: it sees what it would see after a real restore, as in [isolated_old_cluster_accepts_new_store](isolated_old_cluster_accepts_new_store.md).
- Test: the scenario `site_node_syncs_with_drill`, whose case `direct` is an expected failure
