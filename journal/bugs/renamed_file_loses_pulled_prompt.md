# In a thread, pulled text loses its prompt when its file is renamed
- Status: open
- Scripts: `renamed_file_loses_pulled_prompt`
- Finder: a model that tested the links from edits to prompts
- Symptom: In a thread, pulled text loses its prompt when its file is renamed.
- Cause: `ImportTracer::open` reads the current path from the last git record, and ignores the failure. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/renamed_file_loses_pulled_prompt.py`, an expected failure
