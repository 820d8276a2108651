# A merge or sync mixes an incoming edit into a held line (`8` and `9` give `89`), and reports no conflict
- Status: open
- Kind: wrong answers
- Known issue: A merge or sync mixes an incoming edit into a held line (`8` and `9` give `89`), and reports no conflict
- Scripts: `hold_hides_overlapping_edit`
- Finder: a model that tested checkouts
- Trigger: Change a received `rate = 7` to `8` with `sed` or an editor, which is held. The subagent or teammate changes it to `9`. Run `cdg merge` or `cdg sync`.
- Symptom: The file has `rate = 89`. `merge` exits 0. `sync`, `status` and `conflicts` list no conflict, and the hold's patch still shows `7` to `8`. If the other side deletes the line, the rest joins the next line: `8value_9 = compute(9)`. Git can commit that text.
- Expected: `CONFLICT`, and exit status 1 from `merge`; or the held line stays.
- Cause: crates/cdg-worktree/src/record/checkout.rs:193 writes the target with its holds, but line 304 lists the conflicts of the target alone. Read only.
- Elsewhere: `cdg merge` (crates/cdg/src/worktree/merge.rs:77), `status` and `conflicts` also read only `HEAD`.
- Fix: None yet.
- Test: the scenario, an expected failure
