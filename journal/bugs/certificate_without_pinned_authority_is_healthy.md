# Nodes serve a certificate that every token refuses
- Status: open
- Scripts: `certificate_without_pinned_authority_is_healthy`
- Finder: a model that tested the operator's tools
- Symptom: If `node.pem` lacks the pinned root, every token refuses the nodes, which report a healthy cluster.
- Cause: `verify_chain` ignores `pin_ca`, but clients need the authority in the served chain. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/certificate_without_pinned_authority_is_healthy.py`, an expected failure
