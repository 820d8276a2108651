//! The holds of one directory, which its disk shows on top of the base.

use std::collections::BTreeSet;

use cdg_graph::Frontier;
use serde::{Deserialize, Serialize};

#[derive(Clone, PartialEq, Serialize, Deserialize)]
pub struct ShownHold {
    pub branch: String,
    pub tip: Frontier,
    /// The paths at which the disk shows it.
    pub paths: BTreeSet<String>,
}
