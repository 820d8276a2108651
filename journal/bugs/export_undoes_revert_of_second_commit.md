# An export undid a teammate's revert or removal
- Status: fixed
- Scripts: `export_restores_file_removed_by_teammate`, `export_undoes_revert_of_second_commit`
- Finder: a model that tested the clients
- Symptom: A teammate reverted the second of two commits, or removed a file that the thread had renamed and renamed back. The export brought the line or the file back.
- Cause: The base was the target's newest content that the thread had ever had, in whatever order and for whatever reason.
- Fix: The base ends the longest sequence of contents that both histories have in the same order. If several do, all must give one result. If no commit of the checkout has that content and git did not write it, the older base must give the same result or a conflict.
- Test: the scenarios
- Scenario: keep
