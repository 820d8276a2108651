# A new line keeps the tokens of the changed line after it
- Status: open
- Kind: wrong answers
- Known issue: If one edit changes a value, and inserts before it a line with the same first word and the old value, `cdg blame FILE:LINE:COLUMN` names the earlier prompt for the new line's value
- Advice: Blame the line without a column
- Scripts: `new_line_keeps_tokens_of_neighbor`
- Finder: a model that tested working directories
- Symptom: `const timeout = 30;` became `const page = 30;` and `const timeout = 60;`. The `30` of `page` had the first prompt as `exact`, and `timeout` had the second.
- Cause: Equal text is no evidence of identity. The token diff first matches words that start one line on each side, and `const` or `self` starts both. The edit also reads as a rename of `timeout` and a new line.
- Fix: None yet. Both readings have equal evidence, so such a link should not be `exact`.
- Test: the scenario, an expected failure
