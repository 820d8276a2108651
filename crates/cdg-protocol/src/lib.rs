//! Wire messages and the client and host sync state machines.
