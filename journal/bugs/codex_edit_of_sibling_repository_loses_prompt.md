# Codex's edit of another enabled repository has no prompt
- Status: fixed
- Scripts: `codex_edit_of_sibling_repository_loses_prompt`
- Finder: a model that checked fixes
- Symptom: With two enabled repositories, an edit through `workdir` was recorded as the person's.
- Cause: A regression of the fix for `prompt_of_other_repository_is_uploaded`, which excluded every other repository.
- Fix: A conversation of an enabled repository is recorded in the other one too.
- Test: the scenario `prompt_of_other_repository_is_uploaded enabled`
