# A killed `cdg run` takes later edits
- Status: fixed
- Finder: a model that followed the guides as a user
- Symptom: A file that a person saved after both processes had ended led to the prompt of the killed command. The file of the next `cdg run` was `unknown`, with both calls as candidates.
- Cause: The call stayed open although its process had ended.
- Fix: A killed `cdg run` is only a candidate for the changes that were not recorded by then.
- Test: the scenario `killed_run_takes_later_edits`
