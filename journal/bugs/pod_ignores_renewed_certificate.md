# Pods ignore a certificate that is renewed in their secret, and the whole cluster stops at its expiry
- Status: fixed
- Kind: other
- Scripts: `pod_ignores_renewed_certificate`
- Finder: a model that tested the operator's tools
- Trigger: With `--supply-certificates` on Kubernetes, renew `node.pem` and `node.key` in the mounted secret, as a certificate controller does. kubernetes.md says that nodes read the secret when they start, but lists no restart for a renewal.
- Symptom: They serve the old one. It names every pod, so all expire together: a new client's sync fails as `unauthorized`, and no pod is ready.
- Expected: The pods serve the new certificate.
- Cause: crates/cdg-server/src/provision.rs:483 copies the files to the volume at start, and tls.rs reloads only those copies. Read.
- Elsewhere: the next start overwrites a renewal in the volume with the secret's files. `ca.pem` and `archive.toml`, which are documented as reloaded, are copied in the same way (not run).
- Fix: `cdg serve --cluster-dir` copies the supplied certificates and `archive.toml` to the volume whenever they change in the secret.
- Test: the scenario
