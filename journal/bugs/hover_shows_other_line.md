# Hover shows another line's prompt as the "exact cause"
- Status: fixed
- Scripts: `hover_shows_other_line`, `encoded_file_loses_blame`
- Finder: a model that tested the links from edits to prompts
- Symptom: If the buffer differs from the disk, hover shows another line's prompt as the "exact cause".
- Cause: The position comes from the buffer, but blame reads the disk, and nothing compares the two.
- Fix: Hover maps its line to the disk by a line diff, and shows nothing for a line that differs. Lines of a file in another encoding than UTF-8 are not mapped; the first fix gave no answer for them.
- Test: `crates/cdg/tests/worktree/editors.rs::hover_in_a_stale_buffer_describes_the_hovered_line`
