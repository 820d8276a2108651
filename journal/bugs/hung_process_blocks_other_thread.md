# A hung viewer process blocks other threads
- Status: open
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: While one thread's viewer process hangs, another thread does not load in the same tab.
- Cause: `requests.ts` has one queue for all threads, and aborts no running query. No fix has confirmed this.
- Fix: none yet.
- Test: none.
