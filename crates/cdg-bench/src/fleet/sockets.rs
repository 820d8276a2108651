//! Non-blocking sockets, optionally with TLS, for the many sync clients of one event loop.
