//! The deterministic state machine of one server node.
