# The link to a shortened line opens the prompt that wrote it
- Status: fixed
- Kind: wrong answers
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: `cdg blame FILE:LINE` named the prompt that deleted the end of the line, and its link opened the earlier one.
- Cause: A link kept only a character. A reload after a click on the line number lost the deletion too.
- Fix: The field `unit=line` selects the line of `offset` or `character`. Both forms of `cdg blame` and the page set it when the last change of the line is a deletion.
- Test: `crates/cdg-web/browser-tests/causes.test.js`, "the link to a shortened line names the deletion, also after a reload". It does not cover the link from the project index
