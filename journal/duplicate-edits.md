# One edit that two directories record

**Problem.** A checkout that is copied with unrecorded edits records them twice, and the original cannot know that it was copied. The
engine deletes a duplicate only while both copies are visible at one position. In 4 of about 1,800 workflow seeds, one copy had been
deleted or moved first. Concurrent moves gave the same result, also of different lines, because a diff of a swap moves either line.

| Option | Outcome |
| --- | --- |
| Derive the delta IDs from the edit, so that both record the same deltas | Rejected on paper. A further edit before the first scan changes the diff, and each transaction would need its own actor. |
| The copy keeps its pending edits on a branch of its own | Rejected on paper. A restored backup looks the same, and must upload them. |
| Download before recording, and rebase | Rejected on paper. The original would pay a round trip on every sync, and may be offline. |
| Match deleted text in the engine | Rejected earlier: it deletes an equal line that someone wrote independently. |
| Identify the copies by their source or origin, after the engine's check | Chosen. It needs no new format. |

The source is the external ID of the cause: a tool call, or the directory in which a person edited. A copy takes a new name after its
first checkout, so later equal lines are independent. Files that both created are united by repeating one's edits in the other.

**Races that shaped the rules.** Deletions are concurrent too, and two of them must never remove both copies.

- The deletion of a duplicate is written at the merged version. At one side's version, another replica would take it for a user's deletion.
- The order of moves must not fall when text moves again. With the lowest ID, A beats B, A moves to C, B beats C, and nothing is left.
  So the order is by causal depth.
- A watcher can upload a cut before its paste. A deletion therefore wins only over a move within one save, and a paste outranks such a move.
- A part of a moved block is never deleted, and moves to different files both stay. Both results equal git's.

The five seeds pass with this change alone. Its cost on large merges was not measured; it lists the characters of each file that both sides edited once more.
