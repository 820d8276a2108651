# `cdg rpc` answers a notification
- Status: fixed
- Scripts: none
- Finder: a model that compared the interface with JSON-RPC 2.0
- Symptom: A notification with positional parameters got an error response. Batches and `"params": []` were refused, and a scalar `params` got -32602 instead of -32600.
- Cause: Parsing treated unusable parameters as an invalid envelope, whose error is always answered.
- Fix: A valid envelope always reaches dispatch, and only a request with an `id` gets a `Recipient`, which a response consumes. Batches run in order and are answered by one array.
- Test: `crates/cdg/tests/rpc/framing.rs`
