# A hold is not matched with the truncated collision name of its path
- Status: fixed
- Scripts: none
- Finder: a model that read the code
- Symptom: None was observed in a workflow. A change at a path with a name of more than 222 bytes did not always select the hold of a file that collides with it.
- Cause: Holds derived the claimed path by removing `~FILEID`, but a long name is truncated before that suffix is appended.
- Fix: The invariant is that a collision name and its claimed path compare as equal. Both are compared by the first 222 bytes of each component, which no suffix truncates. As before, only one suffix is removed; a second is appended only if the first collision name is taken too.
- Test: the unit test `a_truncated_collision_name_conflicts_with_its_claimed_path`
