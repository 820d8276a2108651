# A shell call's input is uploaded although it wrote and removed an ignored file
- Status: fixed
- Scripts: `shell_input_of_removed_private_file`
- Finder: a model that tested leads from the code
- Symptom: `sh deploy/sign.sh SECRET` wrote an ignored key, removed it and created a report beside it. The command was uploaded.
- Cause: Any new entry explained the change of the directory, which is the only trace of the removed file.
- Fix: A watcher reports the removed file. Without one, any change of a directory during a command that can both write and remove a file counts as a possible private file, and only the public words of the input are recorded. The inspection of scripts is deleted. See [the design](../causes-and-proofs.md).
- Test: the scenario of the same name, and `crates/cdg/tests/worktree/omitted_inputs.rs`
