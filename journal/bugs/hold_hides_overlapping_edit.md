# A merge or sync mixes an incoming edit into a held line (`8` and `9` give `89`), and reports no conflict
- Status: fixed
- Kind: wrong answers
- Scripts: `hold_hides_overlapping_edit`
- Finder: a model that tested checkouts
- Trigger: Change a received `rate = 7` to `8` with `sed` or an editor, which is held. The subagent or teammate changes it to `9`. Run `cdg merge` or `cdg sync`.
- Symptom: The file has `rate = 89`. `merge` exits 0. `sync`, `status` and `conflicts` list no conflict, and the hold's patch still shows `7` to `8`. If the other side deletes the line, the rest joins the next line: `8value_9 = compute(9)`. Git can commit that text.
- Expected: `CONFLICT`, and exit status 1 from `merge`; or the held line stays.
- Cause: A checkout wrote the head with its holds, but every command listed the conflicts of the head alone.
- Fix: `RecorderState::add_open_holds` gives the version on disk. Checkouts, `status`, `sync`, `merge`, `conflicts` and markers list its conflicts. A first attempt also let `cdg resolve` clear them, which hid them from teammates and failed `concurrent_change_ends_hold_silently`. Accepting the hold brings the conflict to the branch, and now prints it.
- Test: the scenario
