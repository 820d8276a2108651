# A node's requests to its bucket and provider follow other proxy rules than the documented ones
- Status: fixed
- Kind: security
- Scripts: `node_misreads_proxy_variables`
- Finder: a model that tested networks
- Trigger: A node has `HTTPS_PROXY`, and one of these: an `http` provider on loopback (rare); a network such as `192.0.2.0/24` in `NO_PROXY`; a SOCKS URL in `ALL_PROXY`.
- Symptom: `loopback`: the proxy receives the client secret in clear text. `no_proxy`: the bucket's requests go to the proxy, which refuses them. `all_proxy`: `HTTPS_PROXY` is ignored, and the node connects directly. In the last two, nothing is archived.
- Expected: Plaintext and excluded hosts bypass the proxy, and `HTTPS_PROXY` has precedence.
- Cause: crates/cdg-server/src/https.rs:21 keeps ureq's default. It takes the first of `ALL_PROXY`, `HTTPS_PROXY` and `HTTP_PROXY` for every scheme, and matches no networks. Read in ureq 3.6.1.
- Elsewhere: By reading: `NO_PROXY=example.com` misses subdomains, and `cdg sign-on enable` and `cdg cluster restore` share this client.
- Fix: Nodes select each request's proxy with the clients' function. Requests in clear text use none.
- Test: the scenario
