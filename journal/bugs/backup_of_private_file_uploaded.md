# The backup of a private file is uploaded
- Status: fixed
- Scripts: `backup_of_private_file_uploaded`
- Finder: a model that followed up leads
- Symptom: The file that `sed -i.bak` or `sed -i-e` left beside an encrypted or ignored file was uploaded.
- Cause: Only ignored siblings were compared, and only for a fixed list of suffixes.
- Fix: A new file is skipped if its name is that of an ignored or filtered sibling with any suffix but a template's, and its text resembles the sibling's.
- Test: `private_files::the_backup_of_a_private_file_is_not_recorded`
