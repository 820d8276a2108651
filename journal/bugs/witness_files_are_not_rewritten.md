# The guide's command for a lost machine fails for a witness, and advises removing it
- Status: open
- Kind: other
- Known issue: The guide's command for a lost machine fails for a witness, and advises removing it
- Advice: Add `--witness`
- Scripts: `witness_files_are_not_rewritten`
- Finder: a model that tested the operator's tools
- Trigger: A witness's machine is lost, and the operator runs `cdg cluster add-node ADDRESS --cluster-dir production`.
- Symptom: Exit status 1: "node 4 cannot change between a node with replicas, a witness and a site node; remove it first". Neither the error nor the guide names `--witness`.
- Expected: Its files are written again, as for a node with replicas.
- Cause: crates/cdg/src/cluster/membership.rs, `add_node`, chooses the role from the options and not from the existing member. Read.
- Elsewhere: Site nodes (read). Without a quorum, the command ignores `--witness`, and succeeds (seen).
- Fix: None yet.
- Test: the scenario, an expected failure
