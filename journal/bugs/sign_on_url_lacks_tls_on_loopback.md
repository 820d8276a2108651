# `cdg login --oidc` prints an `http` URL for a TLS cluster on loopback
- Status: fixed
- Finder: a model that followed the guides with the installed package
- Symptom: The browser could not open it.
- Cause: On loopback the scheme follows the token, and a sign-on has none yet.
- Fix: The command asks the port.
- Test: `tls::a_sign_on_on_loopback_has_the_scheme_of_its_cluster`
