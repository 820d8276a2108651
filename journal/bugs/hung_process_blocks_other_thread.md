# A hung viewer process blocks other threads
- Status: open
- Scripts: `hung_process_blocks_other_thread`
- Finder: a model that tested the viewer in a browser
- Symptom: While one thread's viewer process hangs, another thread does not load in the same tab.
- Cause: `requests.ts` has one queue for all threads, and aborts no running query. No fix has confirmed this.
- Fix: none yet.
- Test: `crates/cdg-web/browser-tests/known-issues/hung_process_blocks_other_thread.test.js`, an expected failure
