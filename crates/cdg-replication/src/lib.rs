//! Sharded Raft, recovery and placement.
