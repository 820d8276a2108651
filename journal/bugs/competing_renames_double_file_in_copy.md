# A copy doubles a file that two directories have renamed
- Status: open
- Kind: wrong answers
- Known issue: If a checkout is copied while it has an unrecorded rename, and a teammate renames that file too, the branch can get the file under both new names. Only the teammate's name is listed as a conflict
- Advice: Remove the extra file. Run `cdg sync` before copying a checkout
- Expected failure: `random_workflows::reductions::concurrent_renames_still_double_a_line_in_a_copy`
- Finder: the random workflow test, seed 32138, which **still fails** in about two of three runs
- Symptom: The original had renamed and edited `c.txt`, and the teammate had renamed it and created another `c.txt`. After the copy's first sync, the head had the file at both new paths. No line was lost.
- Cause: Not confirmed. Probably the copy records the pending rename as a creation, after the competing rename has taken the file from that path.
- Fix: None yet.
- Test: the seed, an expected failure. It is not shrunk.
