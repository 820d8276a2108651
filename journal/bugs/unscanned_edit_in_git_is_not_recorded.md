# An unscanned edit that git still has is not recorded
- Status: open
- Kind: data loss
- Known issue: An edit that no scan saw is not in the thread if only git's index, the index of a stash or a dropped stash has it. A stash or commit that changes one file with a redaction is omitted whole, with a warning. Git keeps the text, that of a dropped stash until it collects it
- Advice: Run `cdg watch`, which scans at each save
- Scripts: `unscanned_edit_in_git_is_not_recorded`
- Finder: a model that reviewed the limits and the replaced tests
- Symptom: After `echo marker >> app.py; git add app.py; sed -i /marker/d app.py`, no branch has the line. After a redaction in `config`, a plain `git stash` of an edit of `app.py` is not recorded, because the erasure is itself a change of `config`.
- Cause: A scan reads only the trees of new commits and of listed stashes. It skips the whole stash or commit if any of its paths has a redaction.
- Fix: Only for a stash's unknown untracked files, which are now listed, with a warning. [The proof for an edit without a trace](some_edits_are_not_recorded.md) does not apply: the index and an unreachable stash commit name the path and the text. The twins of [quarantine](../quarantine.md) differ only in characters that a redaction names, which excuses neither other lines nor other files.
- Test: the scenario, an expected failure in each case but `untracked`
