# A part of a restored secret is uploaded from another file
- Status: open
- Kind: security
- Known issue: If you copy a part of a redacted secret that git still has into another file, that part is uploaded, unless an earlier scan has quarantined it. The whole secret is erased again
- Advice: Rotate the secret, and commit the new value. Run `cdg redact --text` for the part
- Scripts: `copied_part_of_secret_is_uploaded`
- Finder: a model that tested [the quarantine of restored secrets](edited_restored_secret_is_uploaded.md)
- Symptom: `git checkout config`, and then `sed` with other last characters into a new or a recorded file. The thread has the first 10 of 16 characters. The same holds for `git show HEAD:OLD_PATH` into the renamed file.
- Cause: Parts are computed only for the changed paths at which git has the secret. A recorded file at another path is not compared with them, even if its scan quarantines the source.
- Fix: None yet. Comparing all new text with all parts would quarantine each file that gains an ordinary part, such as the `postgres` of a redacted URL.
- Test: the scenario, an expected failure
