//! Tells a node's successive processes apart.

use std::collections::BTreeMap;

use crate::NodeId;

/// Orders the processes of one node. `number` is at least 1, and `nonce` makes the value unique.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Incarnation {
    pub number: u64,
    pub nonce: u64,
}

pub(crate) type IncarnationTable = BTreeMap<NodeId, Incarnation>;
