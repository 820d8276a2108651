# A `secret.toml` from step 1 revives the replaced cluster secret
- Status: open
- Kind: security
- Summary: After a finished rotation, a mounted secret or a cluster directory from between its steps makes nodes accept the replaced secret again
- Known issue: A Kubernetes secret or a cluster directory from the middle of a rotation brings back the replaced cluster secret, without a warning
- Advice: Delete such copies after step 4
- Scripts: `older_secret_file_revives_replaced_secret`
- Finder: a model that tested the fixes of access, sign-on and partial redactions
- Symptom: pod: after a rollback of the mounted secret and a rolling restart, a directory from before the rotation obtains a new administrator token. add_node: the command succeeds, and the new node accepts the replaced secret. Both clusters are healthy.
- Cause: `write_volume_files` overwrites the volume's `secret.toml`, which has no generation. `check_cluster_secret` (e765c944) sends both secrets of the directory as one token, so the new one suffices.
- Fix: None yet. Give the secrets a generation, and make `add-node` refuse a `previous_secret` that the cluster refuses.
- Test: the scenario, an expected failure
