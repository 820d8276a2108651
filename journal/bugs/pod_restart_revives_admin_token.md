# One pod restart makes the whole cluster accept the replaced administrator token, and refuse the new one
- Status: fixed
- Kind: security
- Scripts: `pod_restart_revives_admin_token`
- Finder: a model that tested the operator's tools
- Trigger: On Kubernetes, follow both steps of "Replacing the administrator token", which never mention the Kubernetes secret. One pod restarts before that secret is replaced. It shows if the old hash is the greater one: half of first rotations.
- Symptom: Within 10 s, `cdg token list` succeeds with the old token at all three pods, and fails with the new one.
- Expected: The old token stays refused, and the new one works.
- Cause: crates/cdg-server/src/provision.rs:499 writes the secret's `admin_token_hash`, but keeps the file's `admin_token_generation` if the secret's is 0. So the old hash gets generation 1. admin_token.rs:95 prefers the greater hash, and the members exchange it. Read; the hash order predicts the result.
- Elsewhere: a rollback of the secret to generation 0 should do the same without an edit by hand (not run).
- Fix: A node's hash and generation change only together, and never to an earlier generation.
- Test: the scenario
