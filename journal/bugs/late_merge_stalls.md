# A merge stalls in a thread with many forks
- Status: open
- Kind: crashes and hangs
- Known issue: The time of a merge grows with all edits of its files since the fork began. With about 80 forks that edit the same files of a thread of 7M deltas, one `merge_branch` took 9 s
- Scripts: `late_merge_stalls`
- Finder: a model that read the project's documents and test records
- Symptom: With about 80 forks that edit the same files of a thread of 7M deltas, one `merge_branch` took 9 s.
- Cause: The conflict check of a merge processes all edits of the file that the target has made since the fork, however small the source is. A merge of one splice takes 65M instructions after 10 forks and 1,100M after 80. In a profile, `edit_map::Effect::compute` and sorting lead. With forks of 87,500 splices in one file, the 23rd merge took 2.5 s of CPU time. The run of 9 s was not kept, so it may have had further causes.
- Fix: none yet.
- Test: `tests/scenarios/engine/late_merge_stalls.py`, an expected failure that counts instructions
