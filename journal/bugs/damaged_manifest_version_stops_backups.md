# A damaged format version in a manifest stops all backups
- Status: fixed
- Scripts: `damaged_manifest_version_stops_backups`
- Finder: a model that tested the operator's tools
- Symptom: After one flipped bit in `format_version`, every `cdg backup` exited 1.
- Cause: The checksum does not cover the version, which was taken for that of a later release.
- Fix: A manifest with a later version and a valid checksum of this format is damaged. A later format must cover its version.
- Test: the scenario `damaged_manifest_version_stops_backups`
