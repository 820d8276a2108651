# A wrong clock ends the deletion delay of unused objects at once
- Status: fixed
- Kind: other
- Scripts: `clock_jump_deletes_objects`
- Finder: a model that tested the operator's tools
- Trigger: A clock fault. An object is marked as unused, and its leader then runs for a few seconds with a clock 31 days ahead.
- Symptom: It is deleted within 10 s.
- Expected: The object stays for 30 days, because a forced recovery may need it.
- Cause: A mark held a wall-clock time.
- Fix: Marks use a clock in the shard, which its leader advances by monotonic time. Cost: each change of leader adds up to one pass interval to the delay, and the upgrade restarts it.
- Test: the scenario `clock_jump_deletes_objects`
