# A line that is written again loses the prompt that shortened it
- Status: fixed
- Scripts: `rewritten_line_loses_deletion`
- Finder: a model that tested working directories
- Symptom: A prompt removed a condition from a line. After its function was moved, blame named the prompt that wrote the condition, as `exact`.
- Cause: A line keeps its last change when it is written again, but an origin names only visible characters. The search for an earlier deletion covers only lines that git wrote, in ancestors of the blamed version at the same path.
- Fix: A line is identified by the origins of its characters, which every copy keeps. For a line with a copy, or with a deletion by git or a merge, the query looks for a deletion that left exactly those origins in a line, in any file that has them. One on a branch that git squashed is `inferred`. Across threads, the search passes over versions that only moved the line. Stepping back to the version before the move was rejected: a move is several splices, and the source may be a removed file.
- Test: the scenario; `tests/worktree/line_blame.rs`; `provenance::a_moved_line_keeps_the_deletion_that_joined_it`
