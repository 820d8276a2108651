# The list of threads keeps showing a redacted word
- Status: fixed
- Kind: security
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: After `cdg redact --text`, an open list kept the word in its titles until a reload, and a new search found it.
- Cause: The page loaded titles and prompts once, and filtered that copy for each search.
- Fix: Every answer of the project index is loaded again every 2 s while the tab is visible, and for each search. A failed request discards the previous answer. Cost: up to three index queries every 2 s for each visible list, one of them for 2,000 titles during a search. A hidden tab keeps its text until 2 s after it is shown.
- Test: `crates/cdg-web/browser-tests/thread-list.test.js`, "a redacted word leaves the list"
