# A whole later copy of a redacted secret is delivered before the scan
- Status: open
- Kind: security
- Known issue: A later upload that has a redacted secret whole, as after a paste, can reach other replicas before the scan erases it
- Advice: Rotate the secret
- Expected failure: `later_copy_of_secret_is_distributed`
- Scripts: `later_copy_of_secret_is_distributed`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: A teammate uploaded a file with the secret after the redaction, and the next sync of another checkout wrote it to disk.
- Cause: The nodes search an upload only after they have delivered it.
- Fix: None yet. The proof for [typed copies](later_copy_of_secret_is_distributed.md) does not apply: the host has the fingerprint and the whole text before it delivers anything. An earlier release checked each run at upload; that check could precede the scan again.
- Test: the scenario's case `immediate`, an expected failure
