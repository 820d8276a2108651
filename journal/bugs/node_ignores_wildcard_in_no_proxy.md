# A node ignores `*.DOMAIN` in `NO_PROXY`
- Status: fixed
- Kind: other
- Scripts: `node_ignores_wildcard_in_no_proxy`
- Finder: a model that tested the fixes of access, sign-on and partial redactions
- Symptom: No object reaches the bucket, and the proxy gets the requests. 0.4.0 connects directly. The provider's requests do the same. Neither the changelog nor networks.md gives the syntax of `NO_PROXY`. Breaks the upgrade's promise that service continues (docs/guides/upgrades.md).
- Cause: e765c944 replaced the matcher of ureq by that of hyper-util, which lacks `*.DOMAIN`. A client hides that by also trying the direct route, and a node does not.
- Fix: `match_proxy` also matches `*SUFFIX` and `PREFIX*`, as ureq did, for nodes and clients.
- Test: the scenario
