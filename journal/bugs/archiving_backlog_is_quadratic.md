# Archiving a large backlog rewrites the store many times
- Status: unconfirmed
- Kind: crashes and hangs
- Scripts: none
- Finder: a model that read the journal for faults that the known issues omit
- Symptom: For 2.4 GB in 10,795 objects, [a node wrote 31 GB in 727 s](../object-storage.md#what-stands-in-the-way), against 17 s for 205 MB. Each sweep of 512 tombstones rewrites every file with a match.
- Reproduction: Not yet tried. A test should compare the written bytes at two sizes.
- Fix: None yet.
- Test: none
