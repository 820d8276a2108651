//! Decides what to ask each merger, until any two of them report the same view.
//!
//! The first view that a node offers is the *candidate*. The others are asked for the view with its key,
//! so a node whose log is behind delays nothing while two others have it.

use cdg_core::HeadViewKey;

use super::protocol::{CatchUp, MergerState, Operation, ViewSummary};

pub enum Outcome {
    Unchanged,
    /// The other nodes must now be asked for the new candidate.
    Offered,
    /// The nodes with these indexes have computed the view.
    Agreed(ViewSummary, [usize; 2]),
    /// Another node's view with the same key differs from this one.
    Disagreed(ViewSummary),
}

pub struct Agreement {
    catch_up: CatchUp,
    /// Whether each node's last answer came from a running merger.
    is_merging: Vec<bool>,
    /// What a replica has started to read. Until then, any view of the head is useful.
    requested_key: Option<HeadViewKey>,
    /// With the index of its node.
    candidate: Option<(usize, ViewSummary)>,
    agreed_key: Option<HeadViewKey>,
}

impl Agreement {
    pub fn new(catch_up: CatchUp, node_count: usize) -> Self {
        Self {
            catch_up,
            is_merging: vec![false; node_count],
            requested_key: None,
            candidate: None,
            agreed_key: None,
        }
    }

    pub fn has_two_mergers(&self) -> bool {
        self.is_merging.iter().filter(|&&is_set| is_set).count() >= 2
    }

    /// Returns the index of the first node that runs a merger.
    pub fn find_merger(&self) -> Option<usize> {
        self.is_merging.iter().position(|&is_set| is_set)
    }

    pub fn has_requested_view(&self) -> bool {
        (self.agreed_key.as_ref().zip(self.requested_key.as_ref()))
            .is_some_and(|(agreed, requested)| agreed.has_same_files(requested))
    }

    /// Returns whether a further view is of any use.
    pub fn needs_view(&self) -> bool {
        match self.requested_key {
            Some(_) => !self.has_requested_view(),
            None => self.agreed_key.is_none(),
        }
    }

    pub fn set_requested_key(&mut self, key: HeadViewKey) {
        (self.candidate).take_if(|(_, summary)| !summary.key.has_same_files(&key));
        self.requested_key = Some(key);
    }

    /// Returns the next request for the node `index`.
    pub fn create_operation(&self, index: usize) -> Operation {
        let catch_up = self.catch_up;
        let (key, has_cursor) = match (&self.candidate, &self.requested_key) {
            (Some((other, summary)), _) if *other != index => (summary.key.clone(), true),
            (None, Some(key)) => (key.clone(), false),
            _ => return Operation::Poll { catch_up },
        };
        Operation::BuildView {
            catch_up,
            key,
            has_cursor,
        }
    }

    /// Takes the answer of the node `index` to any earlier request.
    pub fn handle_state(&mut self, index: usize, state: MergerState) -> Outcome {
        self.is_merging[index] = state != MergerState::Idle;
        let summary = match state {
            MergerState::Ready(summary) => summary,
            MergerState::Merging => return Outcome::Unchanged,
            MergerState::Idle => {
                self.candidate.take_if(|(other, _)| *other == index);
                return Outcome::Unchanged;
            }
        };
        let is_useful = self.needs_view()
            && (self.requested_key.as_ref()).is_none_or(|key| key.has_same_files(&summary.key));
        let candidate = (self.candidate)
            .take_if(|(other, candidate)| *other != index && candidate.key == summary.key);
        match candidate {
            Some((other, candidate)) if candidate.hash == summary.hash => {
                self.agreed_key = Some(summary.key.clone());
                Outcome::Agreed(summary, [other, index])
            }
            Some(_) => Outcome::Disagreed(summary),
            None if is_useful && self.candidate.is_none() => {
                self.candidate = Some((index, summary));
                Outcome::Offered
            }
            None => Outcome::Unchanged,
        }
    }
}

#[cfg(test)]
mod tests {
    use cdg_graph::{ActorId, DeltaId};

    use super::*;

    fn create_key(sequence: u32, offset: u64) -> HeadViewKey {
        HeadViewKey {
            engine_version: 1,
            cursor: (offset, 0),
            version: [DeltaId::new(ActorId(1), sequence)].into_iter().collect(),
            redaction_digest: [0; 16],
        }
    }

    fn create_view(sequence: u32, offset: u64, hash: u8) -> MergerState {
        let key = create_key(sequence, offset);
        MergerState::Ready(ViewSummary::new(key, [hash; 32], &[]))
    }

    fn create_agreement() -> Agreement {
        let catch_up = CatchUp {
            id: 0,
            acknowledged_count: 0,
            unacknowledged_count: 0,
            last_unacknowledged_id: None,
        };
        Agreement::new(catch_up, 3)
    }

    #[test]
    fn any_two_nodes_suffice_and_one_node_never_does() {
        let mut agreement = create_agreement();
        agreement.handle_state(0, MergerState::Merging);
        let outcome = agreement.handle_state(2, create_view(5, 10, 7));
        assert!(matches!(outcome, Outcome::Offered));
        let outcome = agreement.handle_state(2, create_view(5, 10, 7));
        assert!(matches!(outcome, Outcome::Unchanged));
        // The hash covers the cursor, so another cursor is no disagreement.
        let outcome = agreement.handle_state(1, create_view(5, 11, 8));
        assert!(matches!(outcome, Outcome::Unchanged));
        assert!(matches!(
            agreement.create_operation(1),
            Operation::BuildView { key, has_cursor: true, .. } if key == create_key(5, 10)
        ));
        let outcome = agreement.handle_state(1, create_view(5, 10, 7));
        assert!(matches!(outcome, Outcome::Agreed(_, [2, 1])));
        assert!(!agreement.needs_view());
    }

    #[test]
    fn different_hashes_for_one_key_are_a_disagreement() {
        let mut agreement = create_agreement();
        agreement.handle_state(0, create_view(5, 10, 7));
        let outcome = agreement.handle_state(1, create_view(5, 10, 8));
        assert!(matches!(outcome, Outcome::Disagreed(_)));
    }

    #[test]
    fn a_read_of_another_version_replaces_the_candidate() {
        let mut agreement = create_agreement();
        agreement.handle_state(0, create_view(5, 10, 7));
        agreement.set_requested_key(create_key(6, 0));
        let outcome = agreement.handle_state(1, create_view(5, 10, 7));
        assert!(matches!(outcome, Outcome::Unchanged));
        agreement.handle_state(1, create_view(6, 11, 9));
        assert!(!agreement.has_requested_view());
        agreement.handle_state(0, create_view(6, 11, 9));
        assert!(agreement.has_requested_view());
    }
}
