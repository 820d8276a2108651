# Replacing a merged line counts as a stale save
- Status: open
- Kind: wrong answers
- Known issue: Replacing a line that a merge or a teammate has just inserted by an unrelated one keeps both, with a warning
- Advice: Use `cdg lsp`, or delete the line again
- Scripts: `replaced_line_taken_for_stale_save`
- Finder: a model that checked the fixes of checkouts
- Symptom: Replacing a line that a merge or a teammate has just inserted by an unrelated one keeps both, with a warning.
- Cause: A stale save that inserts its own line at that position has the same bytes.
- Fix: None is possible from the disk alone. Treating it as an ordinary edit would let that stale save delete the teammate's line.
- Test: the scenario of the same name, an expected failure
