# A command that uses a virtual environment loses its input
- Status: open
- Kind: other
- Known issue: A command that names a file of an ignored directory, such as `.venv/bin/activate`, has a note instead of its input
- Advice: Put the environment's programs on the agent's `PATH`. The link to the prompt is not affected.
- Scripts: `virtual_environment_command_loses_input`
- Finder: a model that tested the hooks and paused processes
- Symptom: `source .venv/bin/activate && sh generate.sh` is recorded as "Input omitted", also beside a watcher. Release 0.3.1 kept it.
- Cause: `find_named_file` omits the whole input of a call that names any private file, because the call may quote that file. Nothing leaks, but an ordinary command that holds only public words should keep its input.
- Fix: None yet. A call that only names a private file could keep its public words, as one that may have removed such a file does.
- Test: the scenario of the same name, an expected failure
