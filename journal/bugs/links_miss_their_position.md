# Links miss their position
- Status: fixed
- Scripts: none
- Finder: a model that tested the viewer in a browser
- Symptom: Each file link of a prompt opens its first change, a link without a selection opens line 1, and a click inside a right-to-left override selects the whole line.
- Cause: File links and copied links had no line. CodeMirror's position for a click ignores directional overrides.
- Fix: A change's first character is located in the displayed version, which reads each changed file once more. A copied link has the middle line. In a line with a directional control, the click tests the rectangles of up to 2,000 characters.
- Test: `crates/cdg-web/browser-tests/navigation.test.js`: "each file link of a prompt opens its own change", "a copied link without a selection keeps the scroll position", "a click inside a right-to-left override selects its character"
