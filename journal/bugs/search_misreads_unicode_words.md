# Search misses or invents whole-word matches outside ASCII
- Status: fixed
- Scripts: `search_misreads_unicode_words`
- Finder: a model that tested git and operating system settings
- Symptom: Search misses or invents whole-word matches outside ASCII.
- Cause: Words were lowercased without case folding or normalization, and combining marks split them.
- Fix: Words are case-folded and in NFC, and a combining mark continues its word. Cost: the keys changed, so each node rebuilds its index once after the upgrade.
- Test: `crates/cdg-index/src/words.rs::words_match_in_any_case_and_normal_form_and_only_whole`
- Scenario: keep
