# A save during a switch replaces the file of the new branch
- Status: fixed
- Scripts: `save_during_switch_replaces_file`
- Finder: a model that tested leases, revivals, submodules and holds without reading their code
- Symptom: A save anywhere between the scan of the switch and its write of that file had this effect, with or without a takeover of its leases. The fork on that branch then lacked its own edit at `PATH`. A switch to a descendant merges the save.
- Cause: The new branch lacks the version that the save is based on, so it was compared with the empty version.
- Fix: A save is recorded on the branch whose file it has changed, as one just before the switch is, and `cdg status` says so. The directory remembers the last four branches that it has left.
- Test: the scenario; with `held`, the save also starts a hold on that branch
- Review: A model that wrote none of it found the new test stricter: it requires one branch for the save, and compares whole files. A save by a rename, a new file, a colliding one, a removal and a move during the switch lost nothing. The colliding file blocks the other branch's, with a warning that wrongly calls it ignored.
