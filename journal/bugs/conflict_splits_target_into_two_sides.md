# Conflict markers split the target's text into two sides
- Status: fixed
- Scripts: `conflict_splits_target_into_two_sides`
- Finder: a model that tested the core
- Symptom: `main` had cleanly merged a fork's edit near its own. A conflict with a second fork had three sides, and keeping any of them reverted one of those edits.
- Cause: Each causally maximal edit was a side, although one merged version had two of them.
- Fix: In markers, the edits that only one version of the merge has are one side, unless they already conflicted there. A conflict's description still names each edit with its own prompt and text.
- Test: the scenario
- Scenario: keep
