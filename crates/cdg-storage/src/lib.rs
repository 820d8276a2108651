//! The node log and segment store.
