# A proxy setting is dropped silently
- Status: fixed
- Scripts: `proxy_setting_is_dropped`
- Finder: a model that read the client
- Symptom: `ALL_PROXY` was not read. With an `https://`, SOCKS or invalid proxy URL, the client only connected directly.
- Cause: The lookup returned no proxy both for an excluded host and for a URL that it could not use.
- Fix: `ALL_PROXY` is the fallback of `HTTPS_PROXY`, and an `https://` proxy gets a TLS layer. Any other URL is an error that names `NO_PROXY`. SOCKS is not supported: the connection's layers do no I/O, and the SOCKS client of the present dependencies is asynchronous.
- Test: the scenario, and `a_proxy_that_cannot_be_used_is_an_error_unless_the_host_is_excluded` in `crates/cdg-client/src/sync/endpoint.rs`
