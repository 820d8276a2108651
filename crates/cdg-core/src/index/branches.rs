//! Branch heads.
//!
//! A head can have thousands of tips. Ingestion only notes what has changed since the head was last
//! read, and the next read applies that in place, with no ancestry test for the other tips.

use std::sync::Arc;

use cdg_graph::{ActorId, Clock, DeltaId, Frontier, Graph};
use rustc_hash::{FxHashMap, FxHashSet};

use crate::MAIN_BRANCH;

/// A head's clock extends the previous one's, until one in this many tips has been covered. Its
/// label would otherwise share ever fewer nodes with those of new deltas, and joins would slow down.
const TIPS_PER_COVERED_TIP: usize = 16;

#[derive(Default, serde::Serialize, serde::Deserialize)]
struct Branch {
    /// As of the last read.
    head: Frontier,
    clock: Clock,
    /// The number of tips that have left the head since `clock` was joined from all of them.
    dropped_tip_count: usize,
    /// The deltas since then, without those that are direct parents of others.
    additions: FxHashMap<ActorId, u32>,
    /// The tips of `head` that are direct parents of the deltas since then.
    covered_tips: FxHashSet<DeltaId>,
    /// Whether one of those deltas has a parent from another branch, which may cover further tips.
    has_foreign_parent: bool,
    /// The delta that was reported last.
    last_id: Option<DeltaId>,
}

impl Branch {
    fn remove_parent(&mut self, graph: &Graph, parent: DeltaId) {
        let addition = self.additions.get(&parent.actor).copied();
        if addition.is_some_and(|sequence| sequence <= parent.sequence) {
            self.additions.remove(&parent.actor);
        }
        if self.head.binary_search(&parent).is_ok() {
            self.covered_tips.insert(parent);
        } else if addition < Some(parent.sequence) && !self.has_foreign_parent {
            self.has_foreign_parent = !graph.includes(self.clock, parent);
        }
    }

    fn update_head(&mut self, graph: &mut Graph) {
        let additions = std::mem::take(&mut self.additions).into_iter();
        let additions =
            Vec::from_iter(additions.map(|(actor, sequence)| DeltaId::new(actor, sequence)));
        let new_tips = graph.reduce_frontier(&additions);
        let covered_tips = Frontier::from_iter(std::mem::take(&mut self.covered_tips));
        let total_tip_count = self.head.len() + new_tips.len();
        self.head.replace_tips(&covered_tips, &new_tips);
        let new_clock = graph.get_clock(&new_tips).expect("the tips were ingested");
        if std::mem::take(&mut self.has_foreign_parent) && self.head.len() > new_tips.len() {
            let is_tip = |tip: &DeltaId| {
                !graph.includes(new_clock, *tip) || new_tips.binary_search(tip).is_ok()
            };
            self.head = self.head.iter().copied().filter(is_tip).collect();
        }
        self.dropped_tip_count += total_tip_count - self.head.len();
        self.clock = if self.head.len() <= self.dropped_tip_count * TIPS_PER_COVERED_TIP + 2 {
            self.dropped_tip_count = 0;
            graph.get_clock(&self.head).expect("the tips were ingested")
        } else {
            graph.join_clocks(new_clock, self.clock)
        };
    }
}

#[derive(serde::Serialize, serde::Deserialize)]
pub(crate) struct Branches {
    branches: FxHashMap<Arc<str>, Branch>,
    /// The head that was read last, which the next query probably names.
    #[serde(skip)]
    last_head: (Frontier, Clock),
}

impl Default for Branches {
    fn default() -> Self {
        Self {
            branches: FxHashMap::from_iter([(MAIN_BRANCH.into(), Branch::default())]),
            last_head: Default::default(),
        }
    }
}

impl Branches {
    /// Labels `count` deltas from `id` with the branch `name`. `parents` are those of the first, or
    /// `None` if earlier deltas of this actor and branch were not reported.
    pub fn add_deltas(
        &mut self,
        graph: &Graph,
        name: &Arc<str>,
        (id, count): (DeltaId, u32),
        parents: Option<&[DeltaId]>,
    ) {
        // An entry would clone `name` in every call.
        let branch = match self.branches.get_mut(name) {
            Some(branch) => branch,
            None => self.branches.entry(name.clone()).or_default(),
        };
        branch.has_foreign_parent |= parents.is_none();
        for &parent in parents.unwrap_or_default() {
            if parent.actor != id.actor {
                branch.remove_parent(graph, parent);
            }
        }
        if let Some(sequence) = id.sequence.checked_sub(1) {
            branch.remove_parent(graph, DeltaId::new(id.actor, sequence));
        }
        let last_id = id.advance_by(count - 1);
        let sequence = branch.additions.entry(id.actor).or_default();
        *sequence = last_id.sequence.max(*sequence);
        branch.last_id = Some(last_id);
    }

    pub fn contains(&self, name: &str) -> bool {
        self.branches.contains_key(name)
    }

    pub fn get_last_id(&self, name: &str) -> Option<DeltaId> {
        self.branches.get(name)?.last_id
    }

    pub fn get_head(&mut self, graph: &mut Graph, name: &str) -> Option<Frontier> {
        let branch = self.branches.get_mut(name)?;
        if !branch.additions.is_empty() {
            // A clone would force a copy of all tips.
            self.last_head = Default::default();
            branch.update_head(graph);
        }
        self.last_head = (branch.head.clone(), branch.clock);
        Some(branch.head.clone())
    }

    /// Returns the clock of `version`, if it is the head that was read last.
    pub fn find_head_clock(&self, version: &[DeltaId]) -> Option<Clock> {
        let (head, clock) = &self.last_head;
        (std::ptr::eq(&head[..], version) || head[..] == *version).then_some(*clock)
    }

    /// Returns whether `clock` is that of some head, as of its last read.
    pub fn has_head_clock(&self, clock: Clock) -> bool {
        self.branches.values().any(|branch| branch.clock == clock)
    }

    /// Lists in sorted order the branches with a delta outside `clock`. It computes no head.
    pub fn list_unmerged_names(&self, graph: &Graph, clock: Clock) -> Vec<Arc<str>> {
        let branches = self.branches.iter().filter(|(_, branch)| {
            let additions = branch
                .additions
                .iter()
                .map(|(&actor, &sequence)| DeltaId { actor, sequence });
            additions
                .chain(branch.head.iter().copied())
                .any(|id| !graph.includes(clock, id))
        });
        let mut names = Vec::from_iter(branches.map(|(name, _)| name.clone()));
        names.sort_unstable();
        names
    }

    pub fn list_names(&self) -> Vec<Arc<str>> {
        let mut names: Vec<_> = self.branches.keys().cloned().collect();
        names.sort_unstable();
        names
    }
}
