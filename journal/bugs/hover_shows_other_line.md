# Hover shows another line's prompt as the "exact cause"
- Status: open
- Scripts: `hover_shows_other_line`
- Finder: a model that tested the links from edits to prompts
- Symptom: If the buffer differs from the disk, hover shows another line's prompt as the "exact cause".
- Cause: The position comes from the buffer, but blame reads the disk, and nothing compares the two. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/hover_shows_other_line.py`, an expected failure
