# `cdg status` does not report an unrecorded Claude Code conversation in a subdirectory
- Status: open
- Scripts: `status_misses_conversation_in_subdirectory`
- Finder: a model that tested the links from edits to prompts
- Symptom: `cdg status` does not report an unrecorded Claude Code conversation in a subdirectory.
- Cause: `find_last_session` reads only the transcript directory that is named after the root. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/status_misses_conversation_in_subdirectory.py`, an expected failure
