# A path collision encrypts a file twice
- Status: open
- Scripts: `colliding_filtered_file_encrypted_twice`
- Finder: a model that tested the clients and checkouts
- Symptom: A path collision writes a git-crypt file as ciphertext, and resolving it encrypts the file twice.
- Cause: The smudge filter is selected by the suffixed path, which the pattern does not match. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/worktree/colliding_filtered_file_encrypted_twice.py`, an expected failure
