# `cdg redact --text` exits 0 although the text remains in the recorded name of a git branch
- Status: fixed
- Kind: security
- Scripts: `redaction_omits_git_branch_name`
- Finder: a model that tested secrets and access
- Trigger: Work on the git branch `acme-acquisition`, name it in a prompt, and redact that text.
- Symptom: Status 0. With `cdg_pending_erasures` at 0, the node's files still have the text, and `cdg threads --git-branch acme-acquisition` finds the thread.
- Expected: Status 1 and the name, as for a branch of the thread.
- Cause: The search compared the text with the thread's paths and branches, but not with its git records.
- Fix: The names of git branches count too, so the command names them and exits with status 1. Names of authors and threads, and external IDs, are still not compared.
- Test: the scenario
