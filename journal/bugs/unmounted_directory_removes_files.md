# A sync while a subdirectory is unmounted removes its files elsewhere
- Status: fixed
- Scripts: `unmounted_directory_removes_files`
- Finder: a model that tried new inputs
- Symptom: A subdirectory is a mount point. A scan while it is unmounted, or covered by another mount, records the removal of all its files, and teammates lose them. A file that a sync writes meanwhile is removed everywhere when the mount returns.
- Cause: The file index knew a directory only by its path.
- Fix: The index stores each directory's inode and whether it is a mount point. If the inode changes, one of the two is a mount point, and a recorded name is missing, then scans and checkouts skip the directory and list it. `cdg add` accepts its new content.
- Test: the scenario of the same name
- Scenario: keep
