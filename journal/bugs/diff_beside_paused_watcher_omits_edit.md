# `cdg diff` omits an edit beside a paused watcher
- Status: fixed
- Scripts: `diff_beside_paused_watcher_omits_edit`
- Finder: a model that checked the fixes of checkouts
- Symptom: The patch lacked the latest edit, with a warning and exit status 0. No release has this bug.
- Cause: [A partial fix](paused_watcher_blocks_commands.md) let every reading command answer from the recorded state.
- Fix: `cdg diff` fails and names the paused process.
- Test: the scenario `diff_beside_paused_watcher_omits_edit`
- Scenario: keep
