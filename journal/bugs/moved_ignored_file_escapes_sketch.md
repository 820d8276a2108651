# An ignored file that is moved and saved is uploaded if its sketch is stale or a namesake is removed
- Status: open
- Kind: security
- Summary: A file that leaves an ignored directory and is saved under a new inode is uploaded if it was rewritten in place and gets another name, or if a recorded file of its name is removed too.
- Known issue: If you move a file out of an ignored directory and an editor saves it before the next scan, it is uploaded in two cases: it was once rewritten in place and gets another name, or a recorded file of its name has just been removed
- Advice: Ignore such a file by name
- Scripts: `moved_ignored_file_escapes_sketch`
- Finder: a model that tested the fixes of deferred changes, ignored files and revert
- Symptom: A new replica reads the key. `rewritten` contradicts docs/reference/recorded-files.md, because the file keeps nearly all of its text, which two scans could read. `namesake` is a documented exception there, but uploads a private file under default settings. f474dcea passes; 0.4.0 fails.
- Cause: 6d98beea. `read_listing` returns the old listing while the directory's fingerprint is equal, and a write in place does not change that, so `Sketch::update` never runs. `moved_names` in `collect_facts` exempts by name alone.
- Fix: None yet. Check the change times of sketched files, or also compare the extension and size of a file whose sketch may be stale. Exempt a namesake only if it resembles the removed recorded file.
- Test: the scenario, an expected failure
