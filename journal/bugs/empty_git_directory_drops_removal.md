# An empty `.git` above a fork drops the removal of its last file
- Status: fixed
- Finder: `forks::a_removal_is_merged_while_a_program_creates_ignored_files_in_the_fork`, which failed once at a load above 100
- Symptom: A merge lacks the removal of a fork's only file, and warns that git may have removed all files from the checkout around it.
- Cause: `Repository::open` took any `.git` directory for a repository. The test's steps failed in 3 of 1,096 runs beside other work, each with that warning, which needs a `.git` in a parent of the test's directory. None was there afterwards. The likely source, which was not observed, is an agent's sandbox, since that of Codex creates and removes mount points. The load was a wrong guess: 18 runs on a starved core, of 12 to 20 s each, all passed.
- Fix: As for git, a `.git` directory without `HEAD` is no repository.
- Test: `forks::an_empty_git_directory_around_a_fork_is_no_checkout`
