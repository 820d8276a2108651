# In a file that was opened without a final newline, a person's saves go to the agent
- Status: open
- Scripts: `typing_without_final_newline`
- Finder: a model that tested the links from edits to prompts
- Symptom: In a file that Neovim opened without a final newline, a person's saves during a shell call go to the agent.
- Cause: Neovim adds the newline without reporting it, and `mark_saved` copies the buffer instead of reading the disk. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/links/typing_without_final_newline.py`, an expected failure
