# An ignored file that is moved and saved is uploaded if its sketch is stale or a namesake is removed
- Status: fixed
- Kind: security
- Scripts: `moved_ignored_file_escapes_sketch`, `moved_ignored_file_resembles_template`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: A new replica reads the key. `rewritten` contradicts docs/reference/recorded-files.md, because the file keeps nearly all of its text, which two scans could read. `namesake` is a documented exception there, but uploads a private file under default settings. f474dcea passes; 0.4.0 fails.
- Cause: 6d98beea. `read_listing` returns the old listing while the directory's fingerprint is equal, and a write in place does not change that, so `Sketch::update` never runs. `moved_names` in `collect_facts` exempts by name alone.
- Fix: Each full scan checks the change time of every sketched file. The exemption by name is gone: [one rule](../ignored-copies.md) compares the text with that of the recorded files.
- Test: the scenario, and `moved_ignored_file_resembles_template`, whose cases `namesake` and `young` failed too
