# Pruning fails after the removal of a fork and a redaction
- Status: open
- Scripts: `removed_fork_fails_pruning`
- Finder: a model that tested the operator's tools
- Symptom: Every `cdg sync --prune`, and after 14 days every `cdg sync`, failed with `cannot open ".git/cdg/absent"`.
- Cause: After a redaction, `restore_reused_characters` opens the root of each directory whose recorder is opened, even an absent one.
- Fix: Not applied. Returning from that function if the root does not exist made the scenario pass, but has had no independent check.
- Test: the scenario of the same name, an expected failure
