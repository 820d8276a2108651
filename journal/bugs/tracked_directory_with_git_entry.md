# New files are silently omitted in a tracked directory that has a `.git` entry
- Status: open
- Scripts: `tracked_directory_with_git_entry`
- Finder: a model that tested git and operating system settings
- Symptom: New files are silently omitted in a tracked directory that has a `.git` entry.
- Cause: The scan admits no new name beside a `.git` entry, whatever git's index says. No fix has confirmed this.
- Fix: none yet.
- Test: `tests/scenarios/environment/tracked_directory_with_git_entry.py`, an expected failure
