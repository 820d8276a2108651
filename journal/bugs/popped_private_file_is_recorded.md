# A private file that git stashes before a scan is recorded when git writes it again
- Status: fixed
- Scripts: `popped_private_file_is_recorded`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: `mv ../notes.txt .; git stash -u; cdg status; git stash pop` records the file. With a scan before the stash it stays listed.
- Cause: The scan omits the file from `stash/ID` because nothing proves that it is new, but does not remember that. The pop gives it a new birth time, which admission takes as that proof.
- Fix: A scan that finds a new stash, listed or dropped, lists those of its untracked files that no scan has seen, and whose content is not committed. A new file that is stashed before a scan is their twin, so it is listed too. After `git gc --prune=now` the file is a copy of private text, which is a new file.
- Test: `saved_commits::a_file_that_is_stashed_before_a_scan_is_recorded_only_when_it_is_named`, and the scenario
