# A private file that git stashes before a scan is recorded when git writes it again
- Status: open
- Kind: security
- Known issue: An older untracked file that is moved into a checkout, and stashed by `git stash -u` before any scan, is recorded and uploaded after `git stash pop`, although nobody has named it
- Advice: Run `cdg status` before the stash, or ignore the file by name
- Scripts: `popped_private_file_is_recorded`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: `mv ../notes.txt .; git stash -u; cdg status; git stash pop` records the file. With a scan before the stash it stays listed.
- Cause: The scan omits the file from `stash/ID` because nothing proves that it is new, but does not remember that. The pop gives it a new birth time, which admission takes as that proof.
- Fix: None yet. The invariant is that a file that nobody has named is recorded only with proof that it is not private. A new file that is stashed before a scan is its twin, so both can be listed. If no scan runs between the stash and the pop, only the unreachable stash commit is evidence.
- Test: the scenario, an expected failure
