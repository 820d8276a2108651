# A `secret.toml` from step 1 revives the replaced cluster secret
- Status: fixed
- Kind: security
- Scripts: `older_secret_file_revives_replaced_secret`
- Finder: a model that tested the fixes of access, sign-on and partial redactions
- Symptom: pod: after a rollback of the mounted secret and a rolling restart, a directory from before the rotation obtains a new administrator token. add_node: the command succeeds, and the new node accepts the replaced secret. Both clusters are healthy.
- Cause: `write_volume_files` overwrites the volume's `secret.toml`, which has no generation. `check_cluster_secret` (e765c944) sends both secrets of the directory as one token, so the new one suffices.
- Fix: A pod drops the mounted `previous_secret` if its volume has the mounted `secret` without it. `add-node` and step 1 check the oldest secret of the directory. The files have no generation, so a pod with an empty volume, or one that is two rotations ahead, still takes the mounted file as it is.
- Test: the scenario
