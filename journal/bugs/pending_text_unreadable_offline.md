# Offline reads fail while message text is pending
- Status: open
- Kind: other
- Known issue: After a files-first or interrupted download, blame and reads of messages fail offline
- Advice: Complete the sync first
- Scripts: `pending_text_unreadable_offline`
- Finder: a model that read the project's documents and test records
- Symptom: After a files-first or interrupted download, blame and reads of messages fail offline.
- Cause: The store lacks the text, and the whole read fails without it. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/clients/pending_text_unreadable_offline.py`, an expected failure
