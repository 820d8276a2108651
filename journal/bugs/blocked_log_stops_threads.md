# A stalled log reader stopped the threads of its node
- Status: fixed
- Scripts: `blocked_log_stops_threads`
- Finder: a model that tested unusual environments
- Symptom: Half of the threads timed out, while the cluster reported healthy.
- Cause: Each thread wrote its log lines itself, and blocked on the full pipe.
- Fix: One thread writes the log from a queue of 16,384 lines. Cost: further lines are dropped, and a killed node loses those that are queued. A model that checked this fix found that the node then hung at its exit: with a full queue, the logging library prints to standard output, which may be the same pipe. The exit and the panic hook now wait 2 s at most for the log.
- Test: `crates/cdg/tests/cluster/node_environment.rs::node_serves_while_nothing_reads_its_log`, `node_stops_while_its_log_queue_is_full`
