# Concurrent equal changes and moves duplicate text
- Status: fixed
- Scripts: `concurrent_equal_changes_duplicate_text`
- Finder: a model that read the project's documents and test records
- Symptom: Text can be duplicated if two directories make one change and delete adjacent lines, or move the same lines to different files.
- Cause: Deduplication covers only equal changes without adjacent deletions, and whole blocks that move within one file.
- Fix: Text that both sides have moved out of one file into different files is a conflict in each of those. Both copies stay, as in git, because either file may need its copy. Equal changes beside a deletion are an ordinary conflict. The merge fuzzer checks that no merge leaves two equal lines adjacent outside a conflict.
- Test: the scenario. It required one copy before, which no evidence can choose.
