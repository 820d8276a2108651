# Retention dates a new upload by a host whose clock is in the past
- Status: fixed
- Finder: a model that tested retention as an operator
- Symptom: If a shard changed its host between `cdg retention set` and its first sweep, and the new host's clock was a period behind, an old thread with a new upload was due after the grace period. Separately, `cdg retention due` overstated the remaining time by up to an hour.
- Cause: The first sweep dated every thread by its stamp, on any host. The listing used the stored clock.
- Fix: Only the host that made the change dates threads, and only while its clock is not before the change. The listing uses the running clock.
- Test: `retention::an_upload_before_the_first_sweep_is_not_dated_by_a_host_with_a_past_clock` and `retention::the_remaining_time_of_a_thread_decreases_between_two_saves_of_the_clock`
