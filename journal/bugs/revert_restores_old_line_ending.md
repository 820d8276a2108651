# A revert restores a line with the line ending from before a conversion
- Status: fixed
- Finder: a model that tested `cdg revert` as a user
- Symptom: After a conversion from LF to CRLF, or the reverse, a restored line kept its old ending, which partly undid the conversion.
- Cause: The conversion did not overlap the restored text, so the merge copied that unchanged.
- Fix: A conversion of the whole file also applies to the restored text. With mixed endings, a changed ending beside restored lines is a conflict.
- Test: `restored_lines_follow_a_later_conversion_of_line_endings` in `crates/cdg-worktree/src/revert/text.rs`
