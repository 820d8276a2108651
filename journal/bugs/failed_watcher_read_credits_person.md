# A watcher that fails to open a changed file hides it from hooks, so the agent's edit is credited to the person
- Status: fixed
- Kind: wrong answers
- Scripts: `failed_watcher_read_credits_person`
- Finder: a model that tested blame
- Trigger: The watcher has 3 to 6 free descriptors, and a shell call changes a file. It settles there by itself once worktrees fill its limit (252 of 256; 1,020 of 1,024). The script sets that state with `prlimit`.
- Symptom: "Changed on disk ... by no recorded tool call", with the person as author. No warning appears. Without `prlimit`, 19 worktrees at a limit of 256 gave 19 of 57 edits that author, in 1 of 3 runs.
- Expected: The closing hook finds the file, and blame names the prompt.
- Cause: The watcher removed a path from the change log, which hooks trust, although its scan had failed to read that path.
- Fix: A scan with a transient error, such as `EMFILE` or `EIO`, neither removes paths from the change log nor closes its gap.
- Test: the scenario
