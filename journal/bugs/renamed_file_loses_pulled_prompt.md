# In a thread, pulled text loses its prompt when its file is renamed
- Status: fixed
- Scripts: `renamed_file_loses_pulled_prompt`
- Finder: a model that tested the links from edits to prompts
- Symptom: In a thread, pulled text loses its prompt when its file is renamed.
- Cause: `ImportTracer::open` looked for the file only at its current path in the thread's last recorded commit.
- Fix: It reads each path that the file has had, and takes the content that shares most lines with it. That is one git command for each path.
- Test: `tests/scenarios/links/renamed_file_loses_pulled_prompt.py`
- Scenario: keep
