# A second merge clears an unresolved `edit_remove` conflict
- Status: fixed
- Scripts: none
- Finder: a model that tested the engine
- Symptom: Both branches made one equal change, and one removed the file. The first merge listed the conflict, and the next one ended it silently.
- Cause: The second merge was by path, and wrote a mode to end the conflict with any removal. It did the same to competing renames and blobs.
- Fix: A merge by path ends no conflict of the file tree that a side already had. If it must write to such a file, it records the `edit_remove` conflict again.
- Test: `crates/cdg-core/tests/behavior/merges.rs::a_second_merge_leaves_the_conflicts_of_the_file_tree`
