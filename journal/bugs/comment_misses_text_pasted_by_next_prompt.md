# A comment does not follow a function that the next prompt pastes
- Status: fixed
- Kind: wrong answers
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: The comment was listed as "text deleted", with a link to other code.
- Cause: Comments followed origins, and text that a call of another prompt states has none. Twelve variants with a shell call that did not state the text were followed.
- Fix: A comment whose text is deleted moves to the only later copy of that text, if it has 20 letters and digits. Its own file comes first, and then the files that changed since, if those are at most 100. In another file the comment is listed, but not underlined, because that would read the comments of all files for each open file. [A later fix](viewer_moves_comment_to_unrelated_file.md) requires more evidence.
- Test: `crates/cdg-web/browser-tests/causes.test.js`, "a comment follows a function that the next prompt pastes"
