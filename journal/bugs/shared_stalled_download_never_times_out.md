# A sync beside a live process never timed out when the download stalled
- Status: fixed
- Scripts: `shared_stalled_download_never_times_out`
- Finder: a model that tested the core
- Symptom: On a route that dropped large packets, a sync had no answer after 130 s. Release 0.3 failed after 33 s.
- Cause: The fix of [shared_download_times_out](shared_download_times_out.md) counted any other holder of the lease as progress. Each new session held it for 4.5 s without a transfer, so the processes reset each other's timeouts.
- Fix: A holder marks the lease once it has received something, and only a marked lease is progress.
- Test: `crates/cdg-host/tests/protocol/interruptions.rs::sync_times_out_while_the_holders_of_the_download_lease_receive_nothing`
