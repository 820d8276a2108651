//! The local store and the public replica API.
