# A command that uses a virtual environment loses its input
- Status: fixed
- Scripts: `virtual_environment_command_loses_input`
- Finder: a model that tested the hooks and paused processes
- Symptom: `source .venv/bin/activate && sh generate.sh` was recorded as "Input omitted", also beside a watcher. Release 0.3.1 kept it.
- Cause: `find_named_file` omitted the whole input of a call that names any private file, because the call may quote that file. Nothing leaks, but an ordinary command that holds only public words should keep its input.
- Fix: A call that only names a private file records only words that are already public, as one that may have removed such a file does. The description is reduced too, because it may quote the file. Cost: an argument that is in no recorded file that the call names, changes or runs beside becomes `[omitted]`, also beside a watcher.
- Test: the scenario of the same name, and `crates/cdg/tests/worktree/omitted_inputs.rs::naming_a_private_file_keeps_the_public_words_of_each_parameter`
