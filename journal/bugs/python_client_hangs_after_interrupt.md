# A Ctrl-C during a call can make a Python `Replica` hang forever
- Status: fixed
- Kind: crashes and hangs
- Scripts: `python_client_hangs_after_interrupt`
- Finder: a model that tested the clients
- Trigger: An ordinary fault in a narrow window. `KeyboardInterrupt` arrives as a call starts to wait for its response. The script raises it from a timer in the first 100 µs of each call.
- Symptom: No later call returns, although `cdg rpc` is alive and idle. By reading, `close` hangs too, so the handler's writes are never confirmed.
- Expected: The next call is answered.
- Cause: a stack dump shows the reader thread blocked in `future.set_result` (`clients/python/src/cdg_client/connection.py:160`), on the future's lock. `future.result()` (line 104) takes that lock in Python code, and an interrupt there leaves it held. A `queue.SimpleQueue` for each call has no such window.
- Fix: A call waits on a `queue.SimpleQueue`, and the queue of notifications uses one with a plain lock. Python code takes neither lock, so an interrupt cannot leave one held.
- Test: the scenario
