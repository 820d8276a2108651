# Reverting a conflict's resolution restores the mixed text without its conflict
- Status: open
- Kind: wrong answers
- Summary: `cdg revert` of the prompt that resolved `111` against `222` writes `111222`, exits 0 and lists no conflict. `cdg export git` commits that line.
- Known issue: If you revert the prompt that resolved a conflict, the interleaved text returns without a conflict, and `cdg export git` commits it
- Advice: Correct the line after such a revert, or edit it instead of reverting
- Scripts: `reverted_resolution_hides_conflict`
- Finder: a model that tested the fixes of revert, holds, removals and blame
- Symptom: With `--markers`, the disk had markers before the prompt, and now has a value that nobody wrote or saw. That case is new, because 0.4.0 held such a resolution and refused its revert. Breaks M2, and the rule of cbdac304 that mixed text reaches no disk or commit without a listed conflict.
- Cause: The revert is a new edit that descends from both sides, so the conflict stays ended (M6). The plan does not check whether the restored range had a conflict before the reverted edit.
- Fix: None yet. Report a conflict of the revert and change nothing, or list the conflict again.
- Test: the scenario, an expected failure
