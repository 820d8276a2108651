# One expired certificate failed a third of the syncs behind a load balancer
- Status: fixed
- Scripts: `one_expired_certificate_fails_balanced_syncs`
- Finder: a model that tested operations
- Symptom: 4 of 12 syncs failed at once as `unauthorized`.
- Cause: The client took one address for one certificate, and `/readyz` ignored an invalid one.
- Fix: A client gives up only after 16 refused certificates, and such a node is not ready. Cost: a wrong authority takes 16 handshakes to report.
- Test: `crates/cdg-sync/src/dialer.rs::single_address_is_dialed_again_after_a_bad_certificate`
- Scenario: keep
