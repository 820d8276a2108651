# A redaction overwrites committed text in other threads
- Status: open
- Scripts: `redaction_erases_template_in_other_threads`
- Finder: a model that tested the operator's tools
- Symptom: Redacting a text that is partly committed, such as a URL with a new password, erases the committed part in all threads.
- Cause: The imported parts of a match become blob ranges, which apply to the whole project. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/operations/redaction_erases_template_in_other_threads.py`, an expected failure
