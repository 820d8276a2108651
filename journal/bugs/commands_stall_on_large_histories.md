# Commands give no answer on large or unusual histories
- Status: fixed
- Scripts: `commands_stall_on_large_histories`
- Finder: a model that read the project's documents and test records
- Symptom: On very large or unusual histories, `redact --text`, `list_conflicts`, `export agent-trace`, `blame` and `clone` gave no answer within 10 to 40 s of CPU time.
- Cause: The text search diffed each fork against the next, and each diff read the deletions of all forks. `list_conflicts` compared each of many equal deletions with all edits of their line, and compared each pair of simultaneous keystrokes on a line. The other causes are not diagnosed. `journal/command-costs.md` lists the histories.
- Fix: The search returns to a fork's parent by undoing up to 65,536 splices. After 30,000 concurrent replacements of one range it had not ended after 100 s, and now takes under 1 s of CPU time. `list_conflicts` visits only the edits of the actors in which two sides differ: after 30,000 equal deletions it takes 0.6 s of CPU time instead of 16 s. It tests all keystrokes of a line for live typing at once. [The commands that are still slow](../merge-windows.md#what-is-still-slow) give their answers.
- Test: the scenario `commands_stall_on_large_histories`
