# A shell call's input is uploaded although it wrote and removed an ignored file
- Status: open
- Kind: security
- Known issue: A shell call's input is uploaded if it passes a plain word to a program that writes and removes an ignored file, and creates another beside it
- Advice: Pass secrets in the environment
- Scripts: `shell_input_of_removed_private_file`
- Finder: a model that tested leads from the code
- Symptom: `sh deploy/sign.sh SECRET` wrote an ignored key, removed it and created a report beside it. The command was uploaded.
- Cause: Any new entry explained the change of the directory, which is the only trace of the removed file.
- Fix: Partial. No change counts as explained if the command runs a script that writes and removes files, or passes a separate program a word that resembles a key. What remains: a plain word passed to a binary, or to a script that delegates the write. Omitting every command that creates a file would close that, but would remove most shell commands from the history.
- Test: `crates/cdg/tests/worktree/omitted_inputs.rs::a_new_file_does_not_hide_the_temporary_file_of_a_program`
