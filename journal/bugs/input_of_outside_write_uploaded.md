# Calls that write a private file outside the thread upload their input
- Status: fixed
- Scripts: `input_of_outside_write_uploaded`
- Finder: a model that tested secrets
- Symptom: `echo PASSWORD >> ~/.pgpass`, an MCP write outside the root and `sed -i` on a nested worktree's `.env` reached other replicas.
- Cause: Only edit tools were checked for outside paths, and the search for ignored changes skipped nested checkouts.
- Fix: Shell targets and path parameters of unknown tools are checked like the paths of edit tools. When a call ends, each outside path and nested checkout that it names is inspected, after expanding `~`, environment variables and `cd`. Counting empty files failed: `touch ../done` lost its command with a real agent. The first version also omitted `cd src && echo a >> ../file` and `echo 'GET -> /api'`; now a `..` target starts at the directory of a leading `cd`, and an arrow is no redirection. After several `cd` commands, or one that is not first, a `..` target may still count as outside. Cost: a command that writes a log to `/tmp` is omitted too, and one that names another checkout has that checkout's files listed.
- Test: `crates/cdg/tests/worktree/omitted_inputs.rs::a_write_outside_the_thread_omits_the_input`, `crates/cdg/tests/worktree/omitted_inputs.rs::a_private_write_in_a_nested_checkout_omits_the_input`, `crates/cdg/tests/worktree/omitted_inputs.rs::a_target_that_only_resembles_an_outside_path_keeps_the_input`
