# A merge shows a line again that git has discarded, inside a needless conflict
- Status: fixed
- Kind: other
- Scripts: `crossed_merge_revives_discarded_line`
- Finder: a model that diagnosed seeds 15532 and 16006 of the random workflow test, whose trigger [the recorder no longer has](conflict_revives_discarded_line.md)
- Symptom: One side of the conflict equals its base, and the other is git's deletion, which the conflict credits to the line's insertion.
- Cause: The common ancestors have two tips, the insertion and the adjacent deletion. `add_union_doubts` makes every line of their conflict doubtful, also one that their union and one side show. A conflict shows each doubtful line that no user has deleted, and git's deletion is no user's. The line stays deleted without the adjacent edit, without the first merge on git's side, or after a deletion by a user. Resolving the other branch's conflict first does not help.
- Fix: A line is not doubtful if the common ancestors and the source have it once, and git has deleted it from the target after the start of its branch.
- Test: the scenario
