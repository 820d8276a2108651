# A file that a power loss empties is recorded as an edit
- Status: fixed
- Scripts: `power_loss_recorded_as_edit`, `displaced_file_emptied_by_power_loss`
- Finder: a model that tested disk faults
- Symptom: An acknowledged file, or cdg's retained copy of it, was empty after a power loss, and its text was deleted in every checkout.
- Cause: The index and the spool were fsynced, but not the file that they describe.
- Fix: A scan fsyncs every file that it has read, and its directories, before it commits; above 1,000 files it syncs the file system. So does the recording of a write to a displaced file. Cost: those fsyncs in each hook that finds a change. [Another fix](unscanned_file_emptied_by_power_loss.md) covers a write that no scan has seen.
- Test: the scenarios of the same names, which cut the power of a file system image
- Scenario: keep
