# A site node with an expired certificate is ready
- Status: fixed
- Scripts: `site_node_ready_with_expired_certificate`
- Finder: a model that tested the operator's tools
- Symptom: Every sync through it was `unauthorized`, but its `/readyz` returned 200.
- Cause: That answer was a constant.
- Fix: It returns 503 while the certificate is invalid. A site node is no peer, so `cdg cluster status` still shows no condition for it.
- Test: the scenario `site_node_ready_with_expired_certificate`
