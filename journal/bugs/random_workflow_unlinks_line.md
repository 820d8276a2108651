# A random workflow loses the prompt of a line
- Status: fixed
- Scripts: none
- Finder: the random workflow test
- Symptom: In one of 2,000 random workflows, blame of an agent's line does not lead to its prompt.
- Cause: `git checkout .` restores a staged file after a remote rename of it. The staged content is in no commit, so git's change got the closest commit's content, and the staged lines were recorded as a person's edit.
- Fix: If git has created a file, and the file equals the version that a remote change last replaced on disk, git's change has all of that content. Its lines then get their origins.
- Test: `random_workflows::reductions::a_staged_file_that_git_restores_after_a_remote_rename_keeps_its_prompts`
