# An unrecorded line gets the prompt of the line that it replaced
- Status: fixed
- Scripts: `unrecorded_line_blamed_on_replaced_text`
- Finder: a model that tested the clients and checkouts
- Symptom: In a file with `assume-unchanged`, hover showed an agent as the exact cause of the user's text.
- Cause: Every difference between the disk and the recorded text was taken for a conversion by git.
- Fix: That holds only if the file has the digest that the file index has.
- Test: the scenario `unrecorded_line_blamed_on_replaced_text`
- Scenario: keep
