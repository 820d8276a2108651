# A slow scan fails the merge of a fork's removal
- Status: fixed
- Finder: a model that looked for the cause of `empty_git_directory_drops_removal`
- Symptom: `cdg merge` fails with "a program may be removing the directory", although nothing is. The fork has removed a file, its directory changed within a second of the scan's start, and that scan takes more than 6 s.
- Cause: The timeout for a running removal started before the first scan, which cannot yet show that the removals have stopped. One slow scan used all of it.
- Fix: The timeout starts after the first scan, and only a scan that starts after the timeout can fail the command.
- Test: `forks::a_removal_is_merged_although_the_first_scan_of_the_fork_is_slow`
