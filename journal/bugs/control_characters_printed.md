# `search`, `threads` and `redact --json` print a teammate's control characters
- Status: open
- Scripts: `control_characters_printed`
- Finder: a model that tested redaction and access control
- Symptom: `search`, `threads` and `redact --json` print a teammate's control characters.
- Cause: These commands bypass the escaping of `worktree/output.rs`. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/secrets/control_characters_printed.py`, an expected failure
