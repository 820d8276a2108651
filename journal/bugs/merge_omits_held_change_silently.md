# A merge omits a fork's held change without a word
- Status: fixed
- Scripts: `merge_omits_held_change_silently`
- Finder: a model that tested holds with everyday workflows
- Symptom: A fork merges its parent, and edits a received line by a shell command. `cdg merge` in the parent lacks the edit, and no command there names it.
- Cause: A directory lists only the holds of its own branch.
- Fix: A hold must not be overlooked, so `cdg merge` warns of each open hold of the source branch.
- Test: the scenario
