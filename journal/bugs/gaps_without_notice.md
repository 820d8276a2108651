# Lists have gaps without a notice
- Status: open
- Scripts: `gaps_without_notice`
- Finder: a model that tested the viewer in a browser
- Symptom: Thread titles stay blank after an outage, messages between two cards are omitted, and so are root files after 200 others, all without a notice.
- Cause: Files are paged in path order, and then grouped by directory. A message's ancestors are drawn next to it. The other gaps are not diagnosed.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/gaps_without_notice.test.js`, an expected failure
