# The bounds of the search for origins

Three constants changed answers silently: 4 pastes, 32 sources, and a depth of 128 imports. Ordinary work reached each, and blame then
named the later prompt or git as `exact`. Marking such answers `unknown` would still have lost the prompt, so the bounds were removed or narrowed.
The work stays bounded, because each line names at most 8 versions.

These remain. None of them reports that it was reached.

| Bound | Where | What it can change |
| --- | --- | --- |
| 128 nested imports | `origins/mod.rs` | Nothing: it bounds only the stack |
| 32 versions that share less than 20 letters and digits, and explain nothing | `origins/search.rs` | A shorter restored line counts as new text |
| 4,096 indexed and 8,192 queried lines of one change | `origins/index.rs`, `origins/search.rs` | In a larger change, a short moved block with no sampled line counts as new text |
| The 8 newest versions with a line, and the 3 newest of a path | `origins/index.rs` | A block counts as new text if each of its lines is in 8 later changes |
| 30 days | `origins/index.rs` | Older text has an origin only through the project index |
| 64 versions of a file in a thread, and 32 commits around each | `cdg-index`, `extraction.rs` | A link is `inferred`, or is missing |
| 128 examined and 32 returned versions, 4 of one thread, and 200,000 lines in a shard's answer | `cdg-index`, `storage/search.rs` | A thread that ranks lower is missed |
