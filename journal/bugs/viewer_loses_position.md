# The viewer crashes or loses the reader's position
- Status: fixed
- Symptom: A scrolled file that became short or binary crashed the pane. A stash, an edit of every line, "Show less" and Back lost the position or the search.
- Cause: Positions were neither mapped through a replacement nor remembered, and the search was not in the URL.
- Fix: `scroll-positions.ts` maps and remembers them. The search is a field of the link.
- Test: `crates/cdg-web/browser-tests/visibility.test.js`
