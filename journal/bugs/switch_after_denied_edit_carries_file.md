# A switch after a denied edit carries the file to the new branch
- Status: fixed
- Scripts: `switch_after_denied_edit_carries_file`
- Finder: a model that tested the clients
- Symptom: After an `Edit` without a closing hook, `cdg switch` left that file as it was, and its next edit put the old branch's whole file on the new branch.
- Cause: The switch refused only files that are being written, although a checkout also keeps those that a call names or that a scan skips.
- Fix: It fails, and changes nothing, for those too. Cost: after a denied call, a switch needs the agent's next prompt, or 15 minutes.
- Test: `unrelated_files::a_switch_does_not_wait_for_a_call_that_names_a_file_of_the_old_branch`
