# A sync records a half-removed fork
- Status: open
- Scripts: none
- Finder: a model that checked the fixes of checkouts
- Symptom: A scan from the parent during the removal of a fork records the removals. It was shown with a build whose `cdg status` made that scan; `cdg sync` runs the same code.
- Cause: Only the watcher waits for the removing program.
- Fix: none yet.
- Test: none
