# A redaction overwrites committed text in threads that never held the secret
- Status: fixed
- Scripts: `redaction_erases_template_in_other_threads`
- Finder: a model that tested the operator's tools
- Symptom: After a password was written into a committed URL and that URL was redacted, the rest of the URL became `*` in every thread.
- Cause: The imported parts of a match became ranges of a blob that the project shares, although the blob had no occurrence.
- Fix: Imported text is erased only where it holds the whole secret. The imported part may be the real secret, so if it has 8 characters or most of the text, the command names the file and exits with status 1, also for a harmless template. Reporting only short insertions failed: with a new host in a URL that had a committed password, the password stayed with exit status 0.
- Test: `crates/cdg-core/tests/behavior/redaction.rs::search_keeps_the_imported_template_of_a_secret_and_reports_a_doubtful_one`
