# A failed fork cannot be repeated
- Status: fixed
- Scripts: `failed_fork_cannot_be_repeated`
- Finder: a model that tested disk faults
- Symptom: After a failure on a full disk, the same command said that the branch exists.
- Cause: The branch was committed before the directory was created.
- Fix: The directory comes first, with the marker of an unfinished setup, and a repeated command continues from there.
- Test: `guessed_bases::a_fork_that_cannot_create_its_directory_can_be_repeated`
