# The report of a redaction may omit a thread
- Status: open
- Scripts: `redaction_report_omits_thread`
- Finder: a model that read the project's documents and test records
- Symptom: After a failover during `cdg redact --text` from a node whose clock is an hour behind, the report omitted all 60 redacted threads. With equal clocks on a loaded machine, it omitted one thread in one of five runs.
- Cause: The report compares the clocks of two nodes. No fix has confirmed this.
- Fix: none yet. `add_past_redactions` compares a redaction's time, by the clock of the node that wrote it, with the start of the search, by the clock of the current leader. By the code, a failover from a node whose clock is behind can omit a thread from the report; its text is still erased.
- Test: the scenario `redaction_report_omits_thread`, an expected failure
