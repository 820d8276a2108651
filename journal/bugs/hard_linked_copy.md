# Editing a hard-linked copy of a store made the original unreadable
- Status: fixed
- Scripts: `hard_linked_copy`
- Finder: a model that tested the clients
- Symptom: After `cp -al` and saves in the copy, the original lacked saved commits or data files.
- Cause: The log, the watermark, snapshots and the gaps of data files were written in place, through inodes that both directories shared.
- Fix: No shared file gets new content. A shared log gets only a fence, after which each copy creates its own next generation. A shared watermark or cache is unlinked, and an erasure replaces a shared data file by a copy. Each commit costs two more `stat` calls, and each flush reopens the watermark.
- Test: `crates/cdg-client/tests/store/links.rs::hard_linked_stores_keep_only_their_own_saves`, `crates/cdg-client/tests/store/links.rs::erasure_in_a_hard_linked_copy_leaves_the_original_intact`
