# `cdg-bench storm --watch` can fail before it starts on several machines
- Status: unconfirmed
- Kind: other
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: In two of three runs, `cdg clone` on a fast machine uploaded deltas, and `prepare_template` on a slow one then refused the count. Starting the machine of replica 0 about 20 s later avoided it.
- Reproduction: Not yet tried. It needs several machines.
- Fix: None yet.
- Test: none
