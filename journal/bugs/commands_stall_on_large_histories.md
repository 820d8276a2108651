# Commands give no answer on large or unusual histories
- Status: open
- Scripts: none
- Finder: a model that read the project's documents and test records
- Symptom: On very large or unusual histories, `redact --text`, `list_conflicts`, `export agent-trace`, `blame` and `clone` gave no answer within 10 to 40 s of CPU time.
- Cause: Not diagnosed. `journal/command-costs.md` lists the histories.
- Fix: none yet.
- Test: none.
