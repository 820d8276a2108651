# A moved encrypted file is uploaded in clear text
- Status: open
- Scripts: `moved_filtered_file_uploaded_in_clear_text`
- Finder: a model that tested the clients and checkouts
- Symptom: `git mv` of an encrypted directory uploads its clear text, which git never commits.
- Cause: `select_batch` cleans a new path only by its current attributes. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/moved_filtered_file_uploaded_in_clear_text.py`, an expected failure
