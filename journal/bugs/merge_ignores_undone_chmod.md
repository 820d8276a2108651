# A merge ignored a fork's undo of a `chmod`
- Status: fixed
- Scripts: `merge_ignores_undone_chmod`
- Finder: a model that fixed merges, with a comparison of random merges with git
- Symptom: A fork and a guest both ran `chmod +x`, and the owner received both. The fork ran `chmod -x`. A second merge left the file executable in 5 of 10 threads. Without the first merge (`unmerged`), the undo cleared the guest's bit in 3 of 10.
- Cause: The guest's write was concurrent with the undo, and the greater ID won, although one of the two modes was that of the common ancestors.
- Fix: A file whose sides have written different modes is merged by path.
- Test: the scenario
- Scenario: keep
