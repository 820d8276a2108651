# `git stash && git pull && git stash pop` gives an unscanned edit to git
- Status: open
- Scripts: `stash_pull_pop_loses_cause`
- Finder: a model that tested the links from edits to prompts
- Symptom: `git stash && git pull && git stash pop` gives an unscanned edit to git.
- Cause: A popped stash is recognized only if its reset is the last movement of `HEAD`. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/stash_pull_pop_loses_cause.py`, an expected failure
