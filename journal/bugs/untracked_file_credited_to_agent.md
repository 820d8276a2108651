# A person's untracked file is credited to the agent that first touches it
- Status: open
- Scripts: `untracked_file_credited_to_agent`
- Finder: a model that tested the links from edits to prompts
- Symptom: A person's untracked file is credited to the agent that first touches it.
- Cause: Only the closing hook's scan admits the file, so its old content seems to be created during the call. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/untracked_file_credited_to_agent.py`, an expected failure
