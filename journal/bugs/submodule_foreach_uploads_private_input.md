# The input of `git submodule foreach` is uploaded although it writes a private submodule
- Status: open
- Kind: security
- Known issue: An agent runs `git submodule foreach 'echo SECRET >> FILE'`, which writes a submodule that is kept out of the thread. The file stays private, but the call's input is uploaded
- Advice: Name the file's path in such a command. Otherwise run `cdg redact --text`
- Scripts: `submodule_foreach_uploads_private_input`
- Finder: a model that tested checkouts saw it once; another reproduced it
- Symptom: With `submodule.library.ignore = dirty`, a new replica reads the whole command in the message of the call.
- Expected: A note instead of the input, as for `echo SECRET >> library/FILE`.
- Cause: `find_outside_write` (crates/cdg-worktree/src/capture/unrecorded_writes/outside.rs) inspects only the nested checkouts that the input names, and this command names none. Read; the control names the path.
- Elsewhere: Any program that writes such a submodule without its path in the input (read).
- Fix: None yet.
- Test: the scenario, an expected failure
