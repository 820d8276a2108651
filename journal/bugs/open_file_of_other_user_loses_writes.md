# Writes to another user's open file are lost after a remote change
- Status: fixed
- Scripts: `open_file_of_other_user_loses_writes`
- Finder: a model that tested environments
- Symptom: A line that was appended over 10 s after the replacement reached neither the disk nor the thread.
- Cause: Only a file's owner may take the lease that detects a writer, and the refusal counted as no writer.
- Fix: A displaced file of another user is kept for 24 hours, and writes to it are recorded. Treating it as open would block every update.
- Test: the scenario of the same name, which needs two users
- Scenario: keep
