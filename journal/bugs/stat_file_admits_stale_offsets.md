# `stat_file` admits offsets from before a redaction
- Status: fixed
- Scripts: `stat_file_admits_stale_offsets`
- Finder: a model that checked the fix of [redaction_shifts_write_at_version](redaction_shifts_write_at_version.md)
- Symptom: A client called `read_files`, another thread redacted text that was not ASCII, and the client called `stat_file`. Its write in `utf8` then changed other characters.
- Cause: `read_files` records no lengths, so the redacted length from `stat_file` counted as the one that the caller had seen.
- Fix: After `read_files`, `stat_file` records no length, so that process must read the file again.
- Test: `tests/scenarios/secrets/stat_file_admits_stale_offsets.py`
