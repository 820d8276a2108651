# A new authority at the start of `ca.pem` made nodes with `pin_ca` invalid
- Status: fixed
- Scripts: `prepended_authority_invalidates_nodes`
- Finder: a model that checked an unreleased fix
- Symptom: `/readyz` returned 503, and new tokens were refused.
- Cause: The first certificate of the file was pinned.
- Fix: A node pins the authority that signed its certificate.
- Test: the scenario `prepended_authority_invalidates_nodes`
- Scenario: keep
