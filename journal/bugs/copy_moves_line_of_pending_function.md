# A line that one copy of a checkout inserts into an unsynced function moves below it
- Status: fixed
- Scripts: `copy_moves_line_of_pending_function`
- Cause: The copy and its original both record the function. Of each two equal lines the first in the text stayed, so a line that only the second recording had was left behind the first.
- Fix: The invariant is that deleting duplicates never reorders the lines that one directory wrote. The copy that follows the most text of its own delta stays, which no later edit changes. If lines would still move, or the recordings have different lines at one position, nothing is deleted and the engine's conflict stays.
- Test: the scenario of the same name, and `duplicates::an_edit_inside_a_pending_function_of_a_copy_keeps_its_position_or_is_a_conflict`
