# An export ignores `commit.gpgSign`
- Status: fixed
- Scripts: none
- Finder: a model that tested the commands
- Symptom: `cdg export git` wrote an unsigned commit, without a warning. It also used the committer as the author.
- Cause: `git fast-import` reads none of the configuration of commits.
- Fix: It now builds only the tree. `git commit-tree` writes the commit, with `--gpg-sign` if that is configured, and the branch moves only if it still has its old tip.
- Test: `exports::an_export_has_the_configured_author_and_signature`
