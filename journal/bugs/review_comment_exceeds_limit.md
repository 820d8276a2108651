# The comment of `cdg review --format markdown` has no total limit
- Status: open
- Kind: other
- Known issue: The comment of `cdg review --format markdown` has no total limit
- Advice: Review a shorter range
- Scripts: `review_comment_exceeds_limit`
- Finder: a model that tested checkouts
- Trigger: A pull request has 35 prompts with a pasted stack trace. Plain use.
- Symptom: 77,597 characters, and no warning. Nothing was posted to GitHub; one public report says that it accepts somewhat more.
- Expected: At most 65,536 characters, the limit that GitHub's error names, or a warning.
- Cause: crates/cdg/src/worktree/review.rs:16 limits each prompt, but `print_markdown` limits no total (read).
- Elsewhere: The other lists of that comment.
- Fix: None yet.
- Test: the scenario, an expected failure
