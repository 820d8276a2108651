# A read-only working directory of 0.1 cannot be read
- Status: open
- Scripts: `read_only_directory_of_0_1`
- Finder: a model that tested the documented limits
- Symptom: A read-only working directory of 0.1 cannot be read.
- Cause: Every load migrates first. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/general/read_only_directory_of_0_1.py`, an expected failure
