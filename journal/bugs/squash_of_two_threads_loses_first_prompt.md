# After a squash, a line that a second conversation touched is "not recorded" for the first conversation's characters
- Status: fixed
- Kind: wrong answers
- Scripts: `squash_of_two_threads_loses_first_prompt`
- Finder: a model that tested blame
- Trigger: Conversation 1 adds a function and commits. Conversation 2 changes one token of a line, or runs a formatter, and commits or amends. The git server squashes the branch.
- Symptom: In a plain clone, `not recorded`, with complete coverage. Untouched lines keep the prompt. After `ruff format` or a parameter rename, all three lines of a function lost it. `cdg review` marks such a hunk `not recorded`.
- Expected: The function's name leads to prompt 1, as in the author's checkout, or if both prompts are in one conversation.
- Cause: The second thread has the characters from its import, the first thread has only another form of the line, and the squash dropped the commit between them.
- Fix: The index stores the line in which git wrote each kept character, and blame follows it to the earlier thread. See [the design](../imported-lines.md).
- Test: the scenario
