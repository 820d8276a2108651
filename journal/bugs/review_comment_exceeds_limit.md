# The comment of `cdg review --format markdown` has no total limit
- Status: fixed
- Kind: other
- Scripts: `review_comment_exceeds_limit`
- Finder: a model that tested checkouts
- Trigger: A pull request has 35 prompts with a pasted stack trace. Plain use.
- Symptom: 77,597 characters, and no warning. Nothing was posted to GitHub; one public report says that it accepts somewhat more.
- Expected: At most 65,536 characters, the limit that GitHub's error names, or a warning.
- Cause: Only each prompt had a limit.
- Fix: The comment shortens its prompts until it fits into 65,536 characters. If that is not enough, it omits the last entries, and says so.
- Test: the scenario
