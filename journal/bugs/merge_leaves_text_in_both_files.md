# A merge by path leaves a text in both files of a path collision
- Status: fixed
- Scripts: `merge_leaves_text_in_both_files`
- Finder: a model that checked the fixes of sync
- Symptom: `cdg-sim --seed 8100304` failed `provenance` twice on e2d1a55, and again on 69dec0a: a character's origin was another delta, with the right message. The other 2,999 seeds from 8100000 passed, and 0.3 passes this one.
- Cause: A merge by path copied an edit from a removed duplicate into the file that stayed. A later, conflicting edit made the merge keep both files, and the union of the removed one still had the first edit.
- Fix: If a merge keeps both files, and one has a merge that the other's side lacks, that other file gets the text of its side. Seed 8100304 still failed then, in a union that no merge had checked. So a merge now keeps the only changed file, and copies nothing. If that has the higher ID, it also writes its mode, which is concurrent with another merge's removal of it: both files cannot disappear. A copy remains if both files changed; see `concurrent_path_merges_duplicate_text`.
- Test: `crates/cdg-core/tests/behavior/merges.rs::each_file_of_a_collision_has_only_the_text_of_its_side`, `a_merge_keeps_the_only_changed_one_of_two_files`
