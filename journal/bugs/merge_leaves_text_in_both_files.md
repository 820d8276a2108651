# A merge by path leaves a text in both files of a path collision
- Status: open
- Scripts: `merge_leaves_text_in_both_files`
- Finder: a model that checked the fixes of sync
- Symptom: `cdg-sim --seed 8100304` failed `provenance` twice on e2d1a55, and again on 69dec0a: a character's origin was another delta, with the right message. The other 2,999 seeds from 8100000 passed, and 0.3 passes this one.
- Cause: The checker is right: the character exists twice. The original is in `file0~ID`, and another file has a copy that names it as its origin, which in the simulator only a merge by path writes. Such a merge copies the text into the file with the lower ID and removes the other file. Presumably a concurrent edit then keeps the removed file; that step was not traced. 0.3 has no merge by path.
- Fix: none yet. A checker that follows origins still fails this seed, on the second copy. Keeping the file that has the text would avoid the copy, but concurrent merges could then each remove the file that the other keeps.
- Test: the scenario `merge_leaves_text_in_both_files`, an expected failure. A random search of short RPC histories found its steps.
