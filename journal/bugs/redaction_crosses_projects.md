# A redaction in one project erases text in another
- Status: fixed
- Scripts: `redaction_crosses_projects`
- Finder: a model that tested secrets
- Symptom: A repository with threads in two projects uploaded the blob redactions of one to the other.
- Cause: All threads of a repository shared one blob store, and an upload sends the redacted ranges of a blob to its own project.
- Fix: Each project has its own blob store in a repository. A record of the project of each redaction would not suffice, because the other project needs the erased bytes. Cost: one copy of the imported files for each project. Threads that 0.3 created in several projects of one repository keep their common blob store until they are pruned; no new thread joins it.
- Test: `crates/cdg/tests/worktree/secrets/extent.rs::a_redaction_stays_in_its_project`
