# A line that one copy of a checkout inserts into an unsynced function moves below it
- Status: open
- Kind: wrong answers
- Known issue: A line that one side inserts into such a function can move below it
- Advice: Sync before copying
- Scripts: `copy_moves_line_of_pending_function`
- Cause: That of [copy_duplicates_function_after_nearby_edit](copy_duplicates_function_after_nearby_edit.md).
