# A restore of a path with parentheses reached the owner
- Status: fixed
- Scripts: `restore_of_parenthesized_path_reaches_owner`
- Finder: a model that checked the fixes of checkouts
- Symptom: A guest's agent removed `(auth)/page.tsx` with `git restore -SW`, and the owner lost it too. No release has this bug.
- Cause: [An earlier fix](soft_reset_beside_unrelated_command_detaches_guest.md) read the operands only up to a parenthesis.
- Fix: A command that ends at an opening parenthesis may overwrite every path.
- Test: the scenario of the same name
- Scenario: keep
