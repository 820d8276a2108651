# The report of a redaction may omit a thread
- Status: open
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: With clock skew between nodes, the report of `cdg redact --text` may omit a redacted thread; this is suspected, not reproduced.
- Cause: The report compares the clocks of two nodes. No fix has confirmed this.
- Fix: none yet. `add_past_redactions` compares a redaction's time, by the clock of the node that wrote it, with the start of the search, by the clock of the current leader. By the code, a failover from a node whose clock is behind can omit a thread from the report; its text is still erased.
- Test: none.
