# A value that `git config` wrote to a temporary ignored file was uploaded
- Status: fixed
- Scripts: `git_config_argument_is_uploaded`
- Finder: a model that tested the hooks and paused processes
- Symptom: `git config -f $SETTINGS a.b SECRET && rm $SETTINGS` was uploaded whole, also beside a watcher. Release 0.3.1 omitted the input.
- Cause: `git` counted as a program that writes no argument to a file. That broke the invariant that an input stays whole only if its command cannot both write and remove a file.
- Fix: `git` with the argument `config` or `--output` can write a file. A git hook or alias still can do so unobserved.
- Test: the scenario of the same name, and `only_understood_commands_have_known_effects`
