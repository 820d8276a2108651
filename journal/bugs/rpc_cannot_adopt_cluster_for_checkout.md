# `adopt_cluster` fails on the store of a checkout
- Status: fixed
- Scripts: `rpc_cannot_adopt_cluster_for_checkout`
- Finder: a model that checked recent fixes
- Symptom: The RPC `sync` refused the other cluster despite `adopt_cluster`.
- Cause: The name check that [restore_merges_unchecked_threads](restore_merges_unchecked_threads.md) added did not adopt the cluster.
- Fix: It does.
- Test: the scenario `rpc_cannot_adopt_cluster_for_checkout`
