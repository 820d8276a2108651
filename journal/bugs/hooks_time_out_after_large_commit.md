# After a large edit, commit and switch, every scanning hook hangs until it is killed, and its event is lost
- Status: open
- Scripts: `hooks_time_out_after_large_commit`
- Finder: a model that tested the links from edits to prompts
- Symptom: After one call edits 15,000 files, commits and switches, every scanning hook runs until it is killed, and its event is lost.
- Cause: `list_unscanned_edits` runs git once for each file. A hook saves its event only after its scan, and a killed scan saves no progress. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/hooks_time_out_after_large_commit.py`, an expected failure
