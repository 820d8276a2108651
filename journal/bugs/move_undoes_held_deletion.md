# A concurrent move brings back a line whose deletion is held
- Status: fixed
- Scripts: none
- Finder: the random workflow test, seed 24055, which shrinks to `24055:7@77,8@80,14@99,24@152,26@173,30@201,31@204,33@215,35@224,38@248`
- Symptom: A teammate swapped two lines. One of them returned to the disk that had deleted it, although the hold still showed its deletion.
- Cause: A move is a deletion and an insertion. The branch deletes that insertion if another directory has deleted the line, but a hold was reconciled only for the recordings of a copy.
- Fix: A hold is reconciled with the branch like any local change.
- Test: `reductions::a_held_deletion_wins_over_a_concurrent_move_of_its_line`
