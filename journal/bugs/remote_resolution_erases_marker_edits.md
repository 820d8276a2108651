# A checkout erases text that was saved between conflict markers
- Status: fixed
- Scripts: `remote_resolution_erases_marker_edits`, `redaction_discards_conflict_resolution`
- Finder: a model that tested checkouts and secrets
- Symptom: A teammate's resolution, any redaction, `cdg switch` or `cdg resolve` replaced a file whose block had unrecorded edits.
- Cause: A scan counts a block as unchanged, so the file matched its index entry.
- Fix: A checkout compares the blocks with those that it wrote, and neither replaces nor removes a file with an edited block. `cdg switch` and `cdg resolve` fail. Cost: such a file keeps redacted text on disk until its markers are deleted; `cdg sync` names it.
- Test: `markers::nothing_replaces_an_edit_between_markers`
