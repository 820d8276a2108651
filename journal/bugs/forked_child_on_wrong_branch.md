# A forked Python child wrote to `main` after a switch through `call_method`
- Status: fixed
- Scripts: `forked_child_on_wrong_branch`
- Finder: a model that tested the clients
- Symptom: The child's edit was saved on the wrong branch, without an error.
- Cause: Only the typed methods recorded the branch, and only if they were not interrupted.
- Fix: The reader thread records it from every successful response.
- Test: `clients/python/tests/test_session_state.py::test_a_forked_child_is_on_the_branch_that_call_method_selected`
