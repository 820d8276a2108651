# Nodes serve a certificate that every token refuses
- Status: fixed
- Scripts: `certificate_without_pinned_authority_is_healthy`
- Finder: a model that tested the operator's tools
- Symptom: If `node.pem` lacks the pinned root, every token refuses the nodes, which report a healthy cluster.
- Cause: Tokens find their authority only in the served chain, and `verify_chain` ignored `pin_ca`.
- Fix: With `pin_ca`, a node adds the authority to a chain that lacks it, and also checks its certificate with the verifier of tokens. No cost.
- Test: the scenario `certificate_without_pinned_authority_is_healthy`
- Scenario: keep
