# An export brings back a file that an amend removed
- Status: fixed
- Scripts: `export_restores_file_after_amend_with_addition`
- Finder: a model that checked fixes
- Symptom: If an amend of an export removes one file and adds one that was left out as ignored, the next export brings the removed file back.
- Cause: The trailer `Cdg-Ignored-Files` held only a count, from which the next export guessed the omitted files. No release has this bug.
- Fix: The trailer lists the deltas that created those files.
- Test: the scenario `export_restores_file_after_amend_with_addition`
- Scenario: keep
