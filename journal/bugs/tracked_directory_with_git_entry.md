# New files are omitted in a tracked directory with a `.git` entry
- Status: fixed
- Scripts: `tracked_directory_with_git_entry`
- Finder: a model that tested environments
- Symptom: Git added a new file there, but cdg did not record it.
- Cause: Any `.git` entry marked a nested checkout, for that directory alone.
- Fix: As in git, a directory with tracked files is an ordinary one. Otherwise its subdirectories are excluded too.
- Test: `private_files::a_git_entry_excludes_only_a_directory_without_tracked_files`
