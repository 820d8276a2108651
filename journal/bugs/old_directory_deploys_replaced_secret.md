# `add-node` and `rotate-secret` accept a cluster directory with a replaced secret, and write files that cannot join
- Status: fixed
- Kind: other
- Scripts: `old_directory_deploys_replaced_secret`
- Finder: a model that tested the operator's tools
- Trigger: A rare combination. The cluster directory is restored from a copy that predates a rotation of the secret. Run `add-node` or `rotate-secret` with it, and deploy the result.
- Symptom: Both exit 0. The added member never becomes ready. A running member that gets the new `secret.toml` drops out of the cluster.
- Expected: The command refuses the directory, as `add-node` does for a replaced administrator token.
- Cause: both authenticate with `CDG_TOKEN`, and never test the directory's secret: crates/cdg/src/cluster/rotation.rs:85 and membership.rs:162. crates/cdg-server/src/provision.rs:533 makes the replaced secret the `previous_secret`, so each node with that file accepts it again. Read.
- Elsewhere: `cdg serve --cluster-dir` overwrites a volume's `secret.toml` with an older one (not run).
- Fix: Both commands first authenticate with the directory's secret, and fail if the cluster refuses it.
- Test: the scenario
