# A line loses its prompt if it moves after a conflict of git's autostash
- Status: open
- Kind: wrong answers
- Known issue: If you resolve a conflict of `git pull --autostash` and move an agent's line to another file before the next scan, `cdg blame` can show that line as changed on disk, without its prompt
- Advice: Run `cdg watch`, or `cdg status` before the move
- Expected failure: `random_workflows::reductions::a_line_keeps_its_prompt_if_it_moves_after_an_autostash_conflict`
- Finder: the random workflow test, seed 31125, which **still fails**
- Symptom: A guest's agents had added three lines to the conflicting file. The thread has git's deletion of them, and then the moved line as a manual edit without an origin. No text is lost.
- Cause: The origin index of that history shows it. One scan records git's removal of the stashed lines, and a later one finds the line in the other file. Text that git removed in another scan and another file needs 120 letters and digits, and the line has 29.
- Fix: None yet. A limit of 20 there was rejected without a run: after a `git switch`, a common line that someone types in any file would get the other branch's prompt. The search needs evidence that git has applied the stash since.
- Test: the shrunk history, an expected failure
