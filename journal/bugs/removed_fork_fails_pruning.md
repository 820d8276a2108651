# Pruning fails after the removal of a fork and a redaction
- Status: fixed
- Scripts: `removed_fork_fails_pruning`
- Finder: a model that tested the operator's tools
- Symptom: Every `cdg sync --prune`, and after 14 days every `cdg sync`, failed with `cannot open ".git/cdg/absent"`.
- Cause: After a redaction, `restore_reused_characters` opens the root of each directory whose recorder is opened, even an absent one.
- Fix: An absent directory has no characters to restore, so that function returns.
- Test: the scenario `removed_fork_fails_pruning`
