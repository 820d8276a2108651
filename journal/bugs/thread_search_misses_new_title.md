# A search of the list misses a thread that is newer than the page
- Status: fixed
- Kind: wrong answers
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: "No threads" for a word of the title of a thread that was synced after the first search.
- Cause: That of [thread_list_keeps_redacted_title](thread_list_keeps_redacted_title.md).
- Fix: The same. The list of names now says "No matching names", because titles can match beside it.
- Test: `crates/cdg-web/browser-tests/thread-list.test.js`, "a search finds the title of a thread that is newer than the page"
