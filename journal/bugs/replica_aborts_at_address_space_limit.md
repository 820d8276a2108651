# A replica aborts under an address-space limit that far exceeds its data
- Status: open
- Kind: crashes and hangs
- Known issue: On a machine with many cores, a replica can abort under a `ulimit -v` of 2 GB or less
- Advice: Set `MALLOC_ARENA_MAX=1`, or limit memory with `ulimit -d` or a cgroup
- Scripts: `replica_aborts_at_address_space_limit`
- Finder: a model that tested the storm's speed changes and the new allocator
- Symptom: `cdg rpc` panics with "The global thread pool has not been initialized" when it syncs and reads 8 MB of files on 32 cores. Of six runs for each limit, none failed at 0.6 GB, three at 0.9 GB and all at 1.3 GB. Release 0.4.0 and c580b2ee fail about as often, and also at 2 GB, so the region is not the cause.
- Cause: rayon cannot start one of its threads, and its global pool then panics. With `MALLOC_ARENA_MAX=1` the scenario passes, and with a smaller arena of mimalloc it still fails. So the likely cause is that glibc reserves 64 MiB for each new thread's arena, until no stack fits.
- Fix: None yet. Call `mallopt(M_ARENA_MAX, 1)` if `RLIMIT_AS` is finite, and build the pool with fewer threads after a failure.
- Test: the scenario, an expected failure
