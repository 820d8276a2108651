# A criss-cross merge deleted a line that the file repeats
- Status: fixed
- Scripts: `criss_cross_merge_deletes_repeated_line`
- Finder: a model that tested the engine
- Symptom: As in `third_merge_deletes_line_of_all_branches`, if another function had an equal line.
- Cause: The guard compared the sets of lines of the whole file.
- Fix: It also counts the copies of each line in each mismatching region. Fewer copies than both sides and the union have are a conflict. Cost: that conflict is false; the base is still not deduplicated.
- Test: the scenario
- Scenario: keep
