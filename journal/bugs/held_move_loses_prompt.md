# A moved line whose deletion is held can lose its prompt
- Status: open
- Kind: wrong answers
- Known issue: An agent's line that a person moves or copies to another file, while its deletion or its new file is held, can be blamed on no recorded tool call instead of its prompt
- Advice: `cdg log --grep TEXT` still finds the call
- Expected failure: `reductions::a_moved_line_whose_deletion_is_held_keeps_its_prompt`
- Scripts: none
- Finder: the random workflow test, seeds 18 and 1035
- Symptom: The line has the cause "Changed on disk", and no origin. In seed 18 it is cut from one file and pasted into another, which is then renamed. In seed 1035 a stale save brings it back at a path that its file has left.
- Cause: Not diagnosed. A script with only the cut, the paste and the rename keeps the link. The seed also has a hook that runs while the first file is half written.
- Fix: None was tried. The plain case, without a rename, is fixed.
- Test: the seed, an expected failure
