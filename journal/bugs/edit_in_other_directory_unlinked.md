# An agent's edit in a fork or worktree other than its current directory loses its call and prompt
- Status: open
- Scripts: `edit_in_other_directory_unlinked`
- Finder: a model that tested the links from edits to prompts
- Symptom: An agent's edit in a fork or worktree other than its current directory loses its call and prompt.
- Cause: `select_layout` returns the current directory's layout for any outside path, and open calls are no candidates in another directory. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/edit_in_other_directory_unlinked.py`, an expected failure
