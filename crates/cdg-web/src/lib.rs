//! The embedded web viewer.
