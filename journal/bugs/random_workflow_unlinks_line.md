# A random workflow loses the prompt of a line
- Status: open
- Scripts: none
- Finder: the random workflow test
- Symptom: In one of 2,000 random workflows, blame of an agent's line does not lead to its prompt.
- Cause: `git checkout .` restores a staged file after a remote rename of it. The restored file is recorded as a person's copy, without the origins of its lines.
- Fix: none yet.
- Test: `random_workflows::seeds_of_open_bugs_still_fail`, seed 901851, in which `git checkout .` restores a staged file after a remote rename, and that is recorded as a person's copy.
