# A change of an included git configuration file is not noticed
- Status: fixed
- Scripts: `included_configuration_is_stale`
- Finder: a model that tested environments
- Symptom: A file that a new `core.excludesFile` matches was uploaded.
- Cause: The cache key covered only top-level configuration files.
- Fix: It covers included files, even absent ones, the system file, both override variables and `HEAD`.
- Test: `private_files::rules_outside_a_sparse_checkout_and_in_included_configuration_apply`
