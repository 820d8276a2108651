# Blame credits an unmerged attempt that gave an equal file
- Status: open
- Kind: wrong answers
- Summary: If two conversations make the same edit on two git branches, a later thread on the first branch blames that line on the second conversation, as `exact`
- Known issue: If a later conversation has written an equal file on another git branch, local blame names its prompt, although that branch was never merged
- Advice: Compare the answer with `git blame`
- Scripts: `blame_credits_abandoned_attempt`
- Finder: a model that tested the fixes of revert, holds, removals and blame
- Symptom: The line's commit is the first conversation's, and `HEAD` lacks the second one's. After a squash, a plain clone lists both prompts as `unknown`, so the replicas disagree.
- Cause: From reading origins/search.rs: the search prefers the result of `find_equal_version`, by content alone. It ignores which of several equal versions `HEAD` descends from.
- Fix: None yet. Prefer the version whose commit is an ancestor of the imported one. Otherwise do not report `exact`.
- Test: the scenario, an expected failure
