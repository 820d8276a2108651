# A scan of a fork made the parent's `rm` count as `git clean`
- Status: fixed
- Scripts: `fork_activity_turns_rm_into_git_clean`
- Finder: a model that tested the clients
- Symptom: The removal was recorded as git's, so guests left the branch and a merge dropped it.
- Cause: The fork's scan read `info/exclude`, whose access time is the evidence of `git clean`. Only a checkout's own scan resets it.
- Fix: cdg reads that file with `O_NOATIME`. After another program has read it, a removal counts as `git clean` only within 1 s, or if a git command has run. [Labels and holds](../git-labels.md) have since replaced this fix.
- Test: `git_discards::the_removal_of_an_untracked_file_reaches_a_fork`
