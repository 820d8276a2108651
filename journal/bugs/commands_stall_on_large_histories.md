# Commands give no answer on large or unusual histories
- Status: open
- Scripts: `commands_stall_on_large_histories`
- Finder: a model that read the project's documents and test records
- Symptom: On very large or unusual histories, `redact --text`, `list_conflicts`, `export agent-trace`, `blame` and `clone` gave no answer within 10 to 40 s of CPU time.
- Cause: The text search diffed each fork against the next, and each diff read the deletions of all forks. `list_conflicts` compares each of many equal deletions with all edits of their line. The other causes are not diagnosed. `journal/command-costs.md` lists the histories.
- Fix: Partial. The search returns to a fork's parent by undoing up to 65,536 splices. After 30,000 concurrent replacements of one range it had not ended after 100 s, and now takes under 1 s of CPU time. In one run on a loaded machine, `list_conflicts` still took 11.8 s on `concurrent-deletions` at 1x, and on `wide-frontier` at 10x `clone` took 10.6 s and `export agent-trace` over 40 s.
- Test: the scenario `commands_stall_on_large_histories`; with `conflicts` it is an expected failure
