# cdg follows symlinks of the thread out of the directory
- Status: fixed
- Scripts: `remote_symlink_followed`
- Finder: a model that tested secrets
- Symptom: A `.gitattributes` link to a FIFO blocked every scan, and `cdg hook install` wrote through a `.claude` link.
- Cause: Both paths were opened by name.
- Fix: As in git, only a regular `.gitattributes` is read. Hooks are not installed through a recorded symlink that leaves the directory.
- Test: `unrelated_files::symlinks_of_the_thread_are_not_followed`
