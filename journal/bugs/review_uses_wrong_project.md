# A review in a directory of another name finds no prompts
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: In a directory `checkout` with the thread `shop/task`, the Markdown said `0 prompts` and nothing else about the cause. The JSON had complete coverage.
- Cause: The project defaulted to the name of the remote or the directory, and the report omitted the warning.
- Fix: The review uses the thread's project, and its report says when a project has no indexed threads.
- Test: the scenario `review_uses_wrong_project`
