# A new line keeps the tokens of the changed line after it
- Status: fixed
- Scripts: `new_line_keeps_tokens_of_neighbor`
- Finder: a model that tested working directories
- Symptom: `const timeout = 30;` became `const page = 30;` and `const timeout = 60;`. The `30` of `page` had the first prompt as `exact`, and `timeout` had the second.
- Cause: Equal text is no evidence of identity. The token diff first matches words that start one line on each side, and `const` or `self` starts both. The edit also reads as a rename of `timeout` and a new line.
- Fix: Lines are also matched by their first two or three words, if those start one line on each side. `timeout` then stays in its line.
- Test: the scenario of the same name
