# Paging skips the messages of parallel subagents
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: With parallel subagents, "Show later messages" inserts messages above the viewport, so the reader never sees them.
- Cause: The window was cut in transcript order, and drawn in tree order.
- Fix: It is drawn in transcript order; only a parent moves, to precede its first child. Parallel subagents now alternate, and a card links to its parent where the indentation does not show it. Cutting pages in tree order was rejected: it needs the parent of every message, and live messages would still appear above the reader.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "paging shows the messages of parallel subagents once and in order"
