# A copy that reaches a thread between the nodes' search and the fingerprint is still served after the command
- Status: open
- Kind: security
- Known issue: If text is uploaded while `cdg redact --text` runs, to a thread that the repository does not hold, replicas can still download that copy after the command, until the nodes' background scan erases it
- Advice: If the text was still being uploaded, run the command again
- Scripts: `upload_during_remote_search_keeps_secret`
- Finder: a model that ran storms with redactions and partitions
- Symptom: Over a link of 20 kB/s, beside one live writer, each of four commands exited 0 and left 6 to 9 copies. On loopback, none of 25 did.
- Cause: `search_project` starts the nodes' search, and the client then connects again to set the fingerprint. A thread that the nodes finish meanwhile can get uploads that are neither searched nor checked.
- Fix: None yet. The fingerprint must be committed before the last download of each thread's search. It could be set between the request for the start time and the first poll, because a requested scan reports the redactions since that time. That needs a test that a background pass in between changes neither the report nor the erased ranges of shared blobs, and a decision for nodes that give no start time.
- Test: `tests/scenarios/secrets/upload_during_remote_search_keeps_secret.py`
