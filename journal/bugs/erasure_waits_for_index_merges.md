# An erasure can stay pending for minutes behind merges of the index
- Status: unconfirmed
- Kind: security
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: With 50 MB of random prompts, [an erasure stayed pending](../promise-check.md) for 90 s, and for 130 s after a restart. The index confirms one only when no segments are left to merge. The promise check then changed its workload to assistant messages, which hides this.
- Reproduction: Not yet tried. The promise check has not got its prompts back.
- Fix: None yet.
- Test: none
