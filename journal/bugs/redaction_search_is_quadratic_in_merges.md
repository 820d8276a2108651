# A redaction's search is quadratic in concurrently extended messages
- Status: open
- Scripts: `redaction_search_is_quadratic_in_merges`
- Finder: a model that checked fixes
- Symptom: The search of `redact --text` is quadratic in the messages that two merged branches have both extended: 12 s for 4,000.
- Cause: For each such message, `message_search.rs` visits the version of every marker and head. That is a cost of the fix of [redaction_misses_forked_stream](redaction_misses_forked_stream.md), which ended a leak.
- Fix: none attempted.
- Test: `tests/scenarios/secrets/redaction_search_is_quadratic_in_merges.py`, an expected failure
