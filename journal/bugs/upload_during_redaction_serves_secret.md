# An upload that overlaps a redaction is served with the secret
- Status: fixed
- Kind: security
- Scripts: `upload_during_redaction_serves_secret`
- Finder: a model that tested the core
- Symptom: A sync after `cdg redact --text` had exited 0 got the secret, in 2 to 5 of 6 threads whose uploads had waited for their secret check.
- Cause: The check used the fingerprints of its start. The entry then landed after the part of the log that the sweep withholds.
- Fix: An upload is checked again if the fingerprints have changed by the time that it is proposed. A backfill is checked again if they have changed during its check; one that then waits behind another rewrite is not.
- Test: the scenario
