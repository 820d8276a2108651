# In a file that was opened without a final newline, a person's saves go to the agent
- Status: fixed
- Scripts: `typing_without_final_newline`
- Finder: a model that tested the links from edits to prompts
- Symptom: In a file that Neovim opened without a final newline, a person's saves during a shell call go to the agent.
- Cause: Neovim adds the newline without reporting it, and `mark_saved` copies the buffer instead of reading the disk.
- Fix: A save appends the final line ending that the disk has to the buffer.
- Test: `crates/cdg/tests/worktree/editors.rs::a_save_that_adds_an_unreported_final_newline_is_typing`
