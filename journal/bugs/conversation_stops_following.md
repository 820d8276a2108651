# The conversation stops following
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: After a quorum is lost for 40 s, or with messages of 2.7 MB, the conversation stays behind under "Live".
- Cause: A banner, for an error or for pending transcripts, shrank the panel. The reader then no longer counted as being at its end.
- Fix: The panel scrolls to its end when it is resized, and the check uses its height of the last frame. With 80 messages of 2.7 MB on a cluster, the old page stayed behind in 2 of 2 runs, and the new one in 0 of 2. A lost quorum shows such a banner too, but three runs with one did not reproduce the bug.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "the conversation follows new messages after a banner has shrunk it"
