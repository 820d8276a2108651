# A restore revives disabled sign-on and removed roles, without a suspension
- Status: fixed
- Kind: security
- Scripts: `restore_revives_sign_on`
- Finder: a model that tested the storage fixes
- Symptom: With all old disks, the restore keeps the revoked sign-on tokens revoked, and suspends nothing. The same user signs on again and reads the project. Step 5 of the guide does not list sign-on either.
- Cause: `Erasure::parse` (later_erasures.rs) ignores the key of the sign-on settings, and `Erasure::list` ignores deletions.
- Fix: The restore suspends if a disk has other sign-on settings than the backup, and says so.
- Test: the scenario
