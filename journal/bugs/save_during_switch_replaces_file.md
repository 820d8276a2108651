# A save during a switch replaces the file of the new branch
- Status: open
- Kind: other
- Known issue: If a file that differs between two diverged branches is saved while `cdg switch` runs, the new branch gets the old branch's whole text as a new file. The branch's own file can move to `PATH~ID` in each of its directories, as a `path_collision` conflict
- Advice: Repeat the edit in the branch's own file, and keep only that one at `PATH`
- Scripts: `save_during_switch_replaces_file`
- Finder: a model that tested leases, revivals, submodules and holds without reading their code
- Symptom: A save anywhere between the scan of the switch and its write of that file had this effect, with or without a takeover of its leases. The fork on that branch then lacked its own edit at `PATH`. A switch to a descendant merges the save.
- Cause: Not confirmed in the code. The save seems to lose its file ID because the new branch lacks the version that it is based on.
- Fix: None yet. The save could be recorded on the branch that the directory leaves, as an earlier save is.
- Test: the scenario, an expected failure
