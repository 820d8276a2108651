# The audit log reports a redaction in one thread as one in the whole project
- Status: open
- Kind: wrong answers
- Summary: `cdg redact --thread-only` and `--message` have the audit event of a redaction in the whole project
- Known issue: `cdg audit` lists `redact 90d` for the project after a redaction that covers only one thread
- Advice: Do not take that event as proof that a text is erased in other threads
- Scripts: `audit_widens_thread_fingerprint`
- Finder: a model that tested the last fixes of storage, restores, rotation and sign-on
- Symptom: The log has `bob  redact 90d  shop`, which docs/guides/audit.md defines as the start of the erasure in later uploads to the project. A later upload to another thread keeps the text. A real redaction of the project by that user within a minute would be merged into this event (read, not run).
- Cause: 28a06f08. The event of `Request::SetFingerprint` has `project` as its thread, also if the request names a thread.
- Fix: None yet. Give the event the thread of the request, if it has one.
- Test: the scenario, an expected failure
