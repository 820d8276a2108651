# A save that joins lines with a moved brace counted as stale
- Status: fixed
- Scripts: `joined_lines_taken_for_stale_save`
- Finder: a model that checked the fixes
- Symptom: A teammate moved a statement into a block. The user joined that block into one line, and the save was merged with the teammate's change again.
- Cause: A regression of the fix for `formatted_stale_save_deletes_remote_change`, which ignored all brackets in joined lines.
- Fix: They may only be added or removed. A first version applied that to backslashes too, and so missed a formatter that replaces them by parentheses.
- Test: the scenario of the same name, and `rewrapped_stale_save_deletes_change`
