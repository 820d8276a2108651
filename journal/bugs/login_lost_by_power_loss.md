# `cdg login` and other set-up writes were not durable
- Status: fixed
- Scripts: `login_lost_by_power_loss`
- Finder: a model that tested disk faults
- Symptom: After a power loss, no server was configured, and git listed state files and hook settings.
- Cause: The directory of the login, the `.gitignore` files and `info/exclude` were not fsynced.
- Fix: They are, with their new directories. Only the scenario tests this, and only for the login.
- Test: `login_lost_by_power_loss`
- Scenario: keep
