# A moved line loses its prompt if another change of that save is held
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seed 17044. It failed on half of its runs, because random actor IDs order two concurrent insertions.
- Symptom: An agent's line that a person had moved within its file had an unknown cause.
- Cause: The search for origins skips a line that its source file still has. For the shared part of a save, it took the text with the held part for such a file, and that has the moved line too.
- Fix: The held part of a file's save is the same file, and no second copy of its lines.
- Test: `reductions::a_shared_move_keeps_its_prompt_beside_a_held_change_of_its_file`
