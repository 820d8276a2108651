# `cdg revert` undoes the restoration of a file that git had only set aside
- Status: fixed
- Kind: data loss
- Scripts: `revert_undoes_restoration_of_head`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: Breaks V4. `compare`: the file loses the last commit's change, although the turn left it unchanged. `staged`: a line that a person had removed returns. The build from before a8ad40d4 passes both, but [erases a popped stash](revert_erases_popped_stash.md) too.
- Cause: a8ad40d4. `remove_committed_writes` drops git's write if the file equalled `HEAD` before it, also if `HEAD` has not moved. From reading.
- Fix: The change was undone, which reopens [a wrong answer](revert_keeps_edit_after_git_command.md).
- Test: the scenario
