# A one-line edit of a file that was committed with CRLF rewrites all its lines
- Status: open
- Scripts: `committed_crlf_file_is_rewritten`
- Finder: a model that tested git and operating system settings
- Symptom: With `core.autocrlf` or `text=auto`, a fork or export rewrites all lines of an edited file that was committed with CRLF.
- Cause: Git decides on conversion from the blob in its index, and forks and exports convert without that index. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/committed_crlf_file_is_rewritten.py`, an expected failure
