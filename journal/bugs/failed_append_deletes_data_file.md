# An error after an append deleted a data file that the log named
- Status: fixed
- Scripts: none
- Finder: a model that read the store
- Symptom: Not seen on a real system. If reading the file offset failed after the append, the commit stayed in the log without its payloads.
- Cause: Every error of a commit or a seal counted as proof that nothing was committed.
- Fix: After an append fails for any reason but a lack of space, its data files stay. The next seal removes them if no durable commit refers to them.
- Test: `crates/cdg-client/src/store/failed_appends.rs::a_commit_or_seal_with_an_unknown_outcome_keeps_its_data_files`
