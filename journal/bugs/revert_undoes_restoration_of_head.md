# `cdg revert` undoes the restoration of a file that git had only set aside
- Status: open
- Kind: data loss
- Summary: If a turn sets a file aside with git and restores it, `cdg revert` can write git's temporary version, with exit status 0
- Known issue: If a turn overwrites a file with `git checkout` and then restores it, `cdg revert` writes git's temporary version if the file equalled `HEAD` or came from a stash in that turn
- Advice: Check `git diff` after the revert
- Scripts: `revert_undoes_restoration_of_head`
- Finder: a model that tested the fixes of revert, removals, redaction and ignored files
- Symptom: Breaks V4. `compare`: the file loses the last commit's change, although the turn left it unchanged. `staged`: a line that a person had removed returns. `stash`: the popped work is erased. The build from before a8ad40d4 fails only `stash`.
- Cause: a8ad40d4. `remove_committed_writes` drops git's write if the file equalled `HEAD` before it, also if `HEAD` has not moved. In `stash`, only the state before git's first write is compared, which precedes the pop. From reading.
- Fix: None yet. Require that git's write has moved `HEAD`, and compare the state before each of git's writes.
- Test: the scenario, an expected failure
