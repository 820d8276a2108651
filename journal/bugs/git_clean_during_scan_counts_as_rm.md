# A `git clean` that overlapped a scan counted as `rm`
- Status: fixed
- Scripts: `git_clean_during_scan_counts_as_rm`
- Finder: a model that ran the test suite under load
- Symptom: A guest's `git clean` beside a watcher deleted the owner's file.
- Cause: A scan saved the command's start time as explained, and reset the time of its listing, although the removal came after the scan had listed the directory. This is inferred from the code; 92 timed attempts did not repeat the original failure, but a paused `git clean -i` shows the same loss.
- Fix: The first scan after any git command keeps that evidence while a discarding git process runs in the directory, and notes its own end. A removal before that end may be git's. Cost: that scan reads `/proc`. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::a_git_clean_that_outlasts_a_scan_is_held`
