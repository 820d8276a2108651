# The viewer loses a moved comment once a word of its text changes
- Status: fixed
- Finder: a model that used the viewer
- Symptom: After its function had moved, a comment followed. After one word of its line changed, it showed "text deleted" at its old position.
- Cause: The viewer required the moved text to equal the commented text, and both of its ends to survive.
- Fix: One surviving end suffices. The comment follows while a third of the letters and digits there are in its words.
- Test: `crates/cdg-web/src/query/annotations.rs`; the browser test of moved and restored text
