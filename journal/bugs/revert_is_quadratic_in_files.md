# `cdg revert` is quadratic in the files that the prompt has changed
- Status: fixed
- Kind: crashes and hangs
- Scripts: `revert_is_quadratic_in_files`
- Finder: a model that tested checkouts
- Trigger: One call, such as a codemod, changes a line in many files. Revert its prompt.
- Symptom: 0.12 to 0.19 s of CPU time for 300 files, and 5 to 16 s for 3,000, also with `--dry-run`. By that growth, 20,000 files take 4 to 12 minutes. The result is correct. A dry run for a moved directory took 0.4 s for 500 files and 48 s for 5,000; for removed ones, 1.5 s for 1,000, and it had not ended after 200 s for 10,000.
- Expected: Time in proportion to the files.
- Cause: Each file was read at three versions in turn, and each switch of version updates every changed file. Paths and notes were also compared pairwise.
- Fix: All files are read at one version before the next, and paths and notes are in sets.
- Test: the scenario
