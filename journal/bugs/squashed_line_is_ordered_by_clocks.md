# Blame of a line in a clone names the earlier of two threads if their edits share a second, or the later clock is behind
- Status: fixed
- Kind: wrong answers
- Scripts: `squashed_line_is_ordered_by_clocks`
- Finder: CI, through an intermittent failure of `a_clone_blames_a_line_on_a_deletion_but_not_on_whitespace`
- Trigger: One thread writes a line, a second one changes it, and one commit leads to both: a squash, or a later change of whitespace. No release has this bug.
- Symptom: `cdg blame FILE:LINE` names the first thread's prompt as the line's last change.
- Cause: Since blame [follows imported text](../imported-lines.md), the characters of both threads are found at one commit, so the commits' order no longer separates them. Blame then compared times in seconds, and within a second the causal depths of two different threads. The test failed only on a machine that ran both edits in one second.
- Elsewhere: In a thread, the listing of a whole file orders the text from git by the same times and depths (`TracedSpan::foreign_order`), as in 0.4. Read, not run.
- Fix: Within a commit, an import and an edit are ordered by their depths in the importing thread. The first fix counted imports, which [misplaced a pull](pulled_change_loses_to_earlier_edit.md).
- Test: the scenario, which sets the later clocks back
