# Comments on one line are listed in random order
- Status: fixed
- Scripts: `comments_in_random_order`
- Finder: a model that tested the viewer
- Symptom: Comments with no edit between them had the order of their IDs.
- Cause: Each was written at the version on disk, which lacks the earlier ones, so they were concurrent.
- Fix: A new comment also descends from the last earlier one that needs no other file contents. Existing comments keep their order.
- Test: `crates/cdg/tests/worktree/commands.rs::comments_on_one_line_are_listed_in_the_order_of_writing`
