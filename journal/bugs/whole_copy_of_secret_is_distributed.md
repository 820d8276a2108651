# A whole later copy of a redacted secret is delivered before the scan
- Status: fixed
- Scripts: `later_copy_of_secret_is_distributed`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: A teammate uploaded a file with the secret after the redaction, and the next sync of another checkout wrote it to disk.
- Cause: The nodes search an upload only after they have delivered it.
- Fix: Invariant: the log has the redaction of each fingerprinted text that one upload holds whole, before it has that upload. A blob with one is refused until its ranges are recorded. A project without fingerprints pays one empty range read when a thread loads, and one for each batch of blobs. See [the design](../redaction-scan.md#checking-uploads-again).
- Test: the scenario's case `immediate`, and `crates/cdg-host/tests/protocol/secrets.rs`
