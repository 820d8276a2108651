//! Sockets, TLS, HTTP and threads around a node.
