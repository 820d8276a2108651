# Paging skips the messages of parallel subagents
- Status: open
- Scripts: `paging_skips_subagent_messages`
- Finder: a model that tested the viewer in a browser
- Symptom: With parallel subagents, "Show later messages" inserts messages above the viewport, so the reader never sees them.
- Cause: The window is cut in transcript order, and drawn in tree order. No fix has confirmed this.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/paging_skips_subagent_messages.test.js`, an expected failure
