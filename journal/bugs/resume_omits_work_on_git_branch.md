# `cdg resume` omits the work on a git branch
- Status: fixed
- Finder: a model that followed the guides with the installed package
- Symptom: After `git switch -c` in the thread, a teammate got neither the edits nor the prompts that followed.
- Cause: The default was the branch `main`.
- Fix: It is the branch that has the last edit of the author's latest prompt. The prompt's own branch was not enough, because a branch starts with its first edit.
- Test: `reverts::a_thread_resumes_from_the_branch_of_its_latest_prompt`
