# The report of a redaction may omit a thread
- Status: fixed
- Scripts: `redaction_report_omits_thread`
- Finder: a model that read the project's documents and test records
- Symptom: After a failover during `cdg redact --text` from a node whose clock is an hour behind, the report omitted all 60 redacted threads. With equal clocks on a loaded machine, it omitted one thread in one of five runs.
- Cause: A new leader reports the redactions that are newer than the start of the search. It computed that start from its own clock and the client's elapsed time, which is too small in a request that waited for the failover. The redactions had the time of another clock.
- Fix: Before the search starts, the client gets a start time from each leader, and sends it in every poll. A leader reports from the earlier of that time and its own. No search dates a redaction before the client's time, and no background scan before the latest fingerprint. Cost: one more round trip for each command, and two fields that 0.3 ignores.
- Test: the scenario `redaction_report_omits_thread`
- Scenario: keep
