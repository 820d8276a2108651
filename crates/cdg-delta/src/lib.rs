//! Deltas and their columnar encoding.
