# An export keeps omitting a file that is no longer ignored
- Status: fixed
- Scripts: `export_never_adds_omitted_file`
- Finder: a model that checked fixes
- Symptom: An ignored file that one export left out can be silently absent from the next, after `git add -f` or the removal of its rule, if an export was amended or had removed such a path.
- Cause: The trailer `Cdg-Ignored-Files` held only a count, from which the next export guessed the omitted files. No release has this bug.
- Fix: The trailer lists the deltas that created those files.
- Test: the scenario `export_never_adds_omitted_file`
- Scenario: keep
