# A hold's card has no working command or link
- Status: fixed
- Kind: other
- Scripts: none
- Finder: a model that tested the viewer in Chromium
- Symptom: The command had a literal `PATH`, the link stayed at line 1, the held text was labelled `main`, and the reason began with "Held because This change".
- Cause: The card reused the link of a message's diff, which needs a line on the branch.
- Fix: The server gives the quoted command, the link opens the held version at the change, and the timeline labels that version.
- Test: `crates/cdg-web/browser-tests/holds.test.js`, "the card of a hold opens its change, and has a command that ends it"
