# The report of a redaction may omit a thread
- Status: open
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: With clock skew between nodes, the report of `cdg redact --text` may omit a redacted thread; this is suspected, not reproduced.
- Cause: The report compares the clocks of two nodes. No fix has confirmed this.
- Fix: none yet.
- Test: none.
