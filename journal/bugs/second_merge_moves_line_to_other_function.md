# A second merge moved a line to a similar function
- Status: fixed
- Scripts: `second_merge_moves_line_to_other_function`
- Finder: a model that tested the core
- Symptom: After a merge of an equal change, `main` inserted a line into a function, and the fork added a similar function above it. The next merge moved the line there, without a conflict.
- Cause: The earlier merge's deletion makes the file a merge by path, which replaced every mismatch by the result of the line diff, also where that had matched the wrong function.
- Fix: A mismatch is a conflict, as in a first merge, if the diff has not matched a line whose characters both sides share, git has not moved the base, and no unshared write of git or a merge is in the region. Elsewhere the line diff still decides, as in git.
- Test: the scenario
- Scenario: keep
