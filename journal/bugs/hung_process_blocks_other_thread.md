# A hung viewer process blocks other threads
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: While one thread's viewer process hangs, another thread does not load in the same tab.
- Cause: `requests.ts` had one queue for all threads.
- Fix: Each thread has its own queue, and leaving a thread aborts its status poll. The earlier expected failure could never pass: it waited for a text that the first thread no longer had.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "a thread loads while a query of another has no response"
