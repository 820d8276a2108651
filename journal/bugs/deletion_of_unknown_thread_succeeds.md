# On a bootstrapped cluster, `cdg threads delete` prints "Deleted" for a misspelled name
- Status: fixed
- Kind: wrong answers
- Scripts: `deletion_of_unknown_thread_succeeds`
- Finder: a model that tested the operator's tools
- Symptom: The command succeeded and reserved the misspelled name, while the intended thread was still served.
- Cause: The host took any timeline but 0 for a restore, which may have lost the thread. A bootstrap starts a timeline too, because two nodes begin on empty disks.
- Fix: Only a cluster with a restore ID reserves an unknown name by default. Any other needs `--force`. A restored cluster still prints "Deleted" for it.
- Test: the scenario
