# A fork uploads an encrypted file in clear text after its checkout drops the filter's settings
- Status: fixed
- Kind: security
- Scripts: `fork_uploads_clear_text_after_filter_removal`
- Finder: a model that tested clients and checkouts
- Symptom: After the equivalent of `git-crypt lock` in the checkout, an edit in a fork uploaded the whole decrypted file.
- Cause: Only the `filter` attribute was checked. Git ignores one whose driver has no command.
- Fix: A file that was on disk in its converted form, and that the conversion now leaves unchanged, is listed unless its driver has a command.
- Test: the scenario
