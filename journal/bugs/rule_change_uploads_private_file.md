# A teammate's rule, or a move, uploads a private file
- Status: fixed
- Scripts: `rule_change_uploads_private_file`, `moved_filtered_file_uploaded_in_clear_text`
- Finder: a model that tested secrets, and one that tested clients and connectors
- Symptom: A `!` rule, a directory rename or an emptied `.gitattributes` uploaded an ignored or encrypted file in clear text.
- Cause: Only the current rules and attributes of the current path were consulted.
- Fix: Scans remember the excluded entries and the filtered paths. A new file that has such an entry's path, or the name or inode of one that has just gone, stays private until `git add` or `cdg add`. A file that loses its filter is skipped until `cdg add`. Cost: a local `!` rule no longer admits a file that a scan has already ignored.
- Test: `private_files::a_file_that_loses_its_ignore_rule_stays_private_until_git_adds_it`, `private_files::a_file_that_loses_its_filter_is_not_recorded_in_clear_text`
