# A copied checkout misses a rename whose old path is reused
- Status: open
- Kind: wrong answers
- Known issue: If a file is renamed and a new one takes its path before the first scan of a copied checkout, the result is a new file and a held rewrite. A teammate's concurrent edits do not follow the file, so a line that they deleted stays in it
- Advice: Run `cdg sync` in a copy before you change it
- Scripts: `copy_misses_rename_with_reused_path`
- Finder: the random workflow test, seed 1065
- Symptom: After `mv a m; echo x > a` in a fresh copy, `m` has a line that a teammate had deleted from `a`. Until the hold on `a` ends, the branch can have both files.
- Cause: Not diagnosed. A copy has new inodes, so only the content can prove the rename, and the two paths probably get different bases.
- Fix: None was tried.
- Test: the scenario of the same name, an expected failure
