# The index held prompts in files of mode 0644
- Status: fixed
- Scripts: `index_files_are_world_readable`
- Finder: a model that tested operations
- Symptom: Other local users could read prompts in a data directory outside the node directory.
- Cause: The index used the default modes.
- Fix: The worker sets the umask 077, and gives the index directory mode 0700, which also covers existing files.
- Test: `crates/cdg/tests/cluster/node_environment.rs::only_the_owner_can_read_the_index`
