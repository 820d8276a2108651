# While the bucket is silent, a secret stays readable in threads that are not archived
- Status: open
- Kind: security
- Known issue: While the bucket is silent, a secret stays readable in threads that are not archived
- Scripts: `silent_bucket_delays_erasure`
- Finder: a model that tested secrets and access
- Trigger: The bucket stops answering. Archived threads get uploads, and a redacted secret is typed into a new thread. Or, in `imported`, `cdg redact --text --no-wait` runs for a secret of an imported file.
- Symptom: New clones still get it after 35 s. Ten archived threads delayed the scan by up to 110 s, and the command took 59 s.
- Expected: The scan erases the copy in about a second; the command withholds the text after about 20 s.
- Cause: crates/cdg-server/src/redaction/background.rs:174 scans one thread at a time, archived ones included. crates/cdg-api/src/redaction/project.rs:117 checks its deadline only when a report arrives. Read.
- Elsewhere: That scanner serves all projects of a node.
- Fix: None yet.
- Test: the scenario, an expected failure
