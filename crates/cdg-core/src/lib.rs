//! The state of a thread as a function of its deltas.
