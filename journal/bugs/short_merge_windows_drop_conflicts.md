# Some merges list no conflict where release 0.3.1 listed one
- Status: unconfirmed
- Kind: wrong answers
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: [Shorter merge windows](../merge-windows.md) dropped a conflict in 22 of 19,800 merges and 29 of 2,200 histories. The 18 that were read lost, revived and doubled nothing.
- Reproduction: Not yet tried. The other 33 have not been read.
- Fix: None yet.
- Test: none
