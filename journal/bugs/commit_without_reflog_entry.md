# An agent's edit that the same call commits is attributed to git, as `exact`, unless the reflog says "commit:"
- Status: open
- Scripts: `commit_without_reflog_entry`
- Finder: a model that tested git and operating system settings
- Symptom: An agent's edit that the same call commits is attributed to git, as `exact`, unless the reflog says "commit:".
- Cause: `parse_movements` takes a missing reflog, and every entry except three prefixes, for a checkout. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/commit_without_reflog_entry.py`, an expected failure
