# A line loses its prompt if it moves after a conflict of git's autostash
- Status: open
- Kind: wrong answers
- Known issue: If you resolve a conflict of `git pull --autostash` and move an agent's line to another file before the next scan, `cdg blame` can show that line as changed on disk, without its prompt
- Advice: Run `cdg watch`, or `cdg status` before the move
- Expected failure: `random_workflows::reductions::a_line_keeps_its_prompt_if_it_moves_after_an_autostash_conflict`
- Finder: the random workflow test, seed 31125, which **still fails**
- Symptom: A guest's agents had added three lines to the conflicting file. The thread has git's deletion of them, and then the moved line as a manual edit without an origin. No text is lost.
- Cause: Not confirmed. Probably the search for a move into another file omits the lines that git's change has deleted in the same scan. A script with one line and no guest kept the prompt.
- Fix: None yet.
- Test: the shrunk history, an expected failure
