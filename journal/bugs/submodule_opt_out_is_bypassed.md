# An older commit or a fork records a submodule that is kept out of threads
- Status: fixed
- Scripts: `submodule_opt_out_is_bypassed`
- Finder: a model that tested leases, revivals, submodules and holds without reading their code
- Symptom: `git checkout HEAD~1` and a sync uploaded an uncommitted edit of the submodule. In the second case, a fork that was created after the setting uploaded its edit.
- Cause: The setting was read anew with each change of git's index. A fork treated every submodule that it could not open as an ordinary directory.
- Fix: A privacy rule stays in force until the user lifts it. The setting is retained in the git directory, and only another value in git's configuration resets it. A fork lists an excluded submodule, and neither records nor writes it.
- Test: the scenario, `an_ignore_setting_stays_in_force_until_the_configuration_resets_it` and `a_fork_follows_a_later_exclusion_of_a_submodule`
