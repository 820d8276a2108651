# Commands give no answer on large or unusual histories
- Status: open
- Scripts: `commands_stall_on_large_histories`
- Finder: a model that read the project's documents and test records
- Symptom: On very large or unusual histories, `redact --text`, `list_conflicts`, `export agent-trace`, `blame` and `clone` gave no answer within 10 to 40 s of CPU time.
- Cause: Not diagnosed. `journal/command-costs.md` lists the histories.
- Fix: none yet.
- Test: the scenario `commands_stall_on_large_histories`, an expected failure. It covers `redact --text` after 30,000 concurrent replacements of one range, which had not ended after 100 s; as a sequence they take 1.4 s.
