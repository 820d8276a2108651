# Resolving a path collision encrypted a filtered file twice
- Status: fixed
- Scripts: `colliding_filtered_file_encrypted_twice`
- Finder: a model that tested the clients and checkouts
- Symptom: `PATH~ID` held ciphertext, which a move to `PATH` cleaned again.
- Cause: The pattern of the filter does not match the suffixed path.
- Fix: Before it writes that file, a checkout gives it the filter of `PATH` in `.git/info/attributes`. Smudging alone would let `git add` store clear text. The rule stays after the collision.
- Test: `crates/cdg/tests/worktree/filters.rs::both_sides_of_a_path_collision_keep_their_filter`
