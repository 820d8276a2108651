# A program that `sed` or a git alias runs uploads a secret argument
- Status: fixed
- Finder: a model that read the rules for omitted input
- Symptom: `sed '1e sh sign.sh SECRET' FILE` and `git sign SECRET`, an alias, wrote the secret to an ignored file and removed that. The call's message had the whole command.
- Cause: The name `sed` or `git` alone counted as proof that a command cannot both write and remove a file. That broke the invariant that syntax which is not understood proves nothing.
- Fix: The proof also needs a `sed` script that parses without `e`, and a built-in git command without an option that runs a program. Git's hooks get no argument but a commit's message, which git publishes itself.
- Test: `crates/cdg/tests/worktree/omitted_inputs.rs::a_program_that_sed_or_git_runs_may_hide_a_private_write`
