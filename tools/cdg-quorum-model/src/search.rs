//! Exhaustive and random searches for a violation.

use std::hash::{DefaultHasher, Hash, Hasher};

use rand::SeedableRng;
use rand::rngs::StdRng;
use rand::seq::SliceRandom;
use rustc_hash::FxHashSet;

use crate::cases::Case;
use crate::state::State;
use crate::step::{Step, Violation, apply_step, list_steps};

const MAX_WALK_STEP_COUNT: usize = 400;

#[derive(Debug)]
pub enum Outcome {
    /// No reachable state violates an invariant.
    Complete { state_count: usize },
    /// The search reached its limit without a violation.
    Incomplete { state_count: usize },
    Violated {
        violation: Violation,
        steps: Vec<String>,
    },
}

/// Collects the many small fields of a state, which SipHash handles slowly one by one.
#[derive(Default)]
struct BufferedHasher(Vec<u8>);

impl BufferedHasher {
    fn hash_state(&mut self, state: &State) -> u64 {
        self.0.clear();
        state.hash(self);
        self.finish()
    }
}

impl Hasher for BufferedHasher {
    fn write(&mut self, bytes: &[u8]) {
        self.0.extend_from_slice(bytes);
    }

    /// Lengths and discriminants fit in a byte.
    fn write_usize(&mut self, value: usize) {
        self.0.push(value as u8);
    }

    fn finish(&self) -> u64 {
        let mut hasher = DefaultHasher::new();
        hasher.write(&self.0);
        hasher.finish()
    }
}

fn create_violation(violation: Violation, steps: impl Iterator<Item = Step>) -> Outcome {
    let steps = steps.map(|step| format!("{step:?}")).collect();
    Outcome::Violated { violation, steps }
}

/// Searches depth first. Visited states are kept as 64-bit hashes, about 16 bytes each.
pub fn search_exhaustively(case: &Case, max_state_count: usize) -> Outcome {
    let mut hasher = BufferedHasher::default();
    let initial = case.create_initial_state();
    let mut visited = FxHashSet::from_iter([hasher.hash_state(&initial)]);
    let mut stack = vec![(list_steps(case, &initial), initial)];
    let mut path = Vec::new();
    while let Some((steps, state)) = stack.last_mut() {
        let Some(step) = steps.pop() else {
            stack.pop();
            path.pop();
            continue;
        };
        match apply_step(case, state, step) {
            Err(violation) => return create_violation(violation, path.into_iter().chain([step])),
            Ok(Some(next)) if visited.insert(hasher.hash_state(&next)) => {
                stack.push((list_steps(case, &next), next));
                path.push(step);
            }
            Ok(_) => {}
        }
        if visited.len() >= max_state_count {
            return Outcome::Incomplete {
                state_count: visited.len(),
            };
        }
    }
    Outcome::Complete {
        state_count: visited.len(),
    }
}

/// Takes random walks from the initial state, until they have `max_state_count` steps together.
pub fn search_randomly(case: &Case, seed: u64, max_state_count: usize) -> Outcome {
    let random = &mut StdRng::seed_from_u64(seed);
    let mut state_count = 0;
    while state_count < max_state_count {
        let (mut state, mut path) = (case.create_initial_state(), Vec::new());
        // Without a delay, every walk would use up its faults in its first steps.
        let mut fault_indexes = Vec::from_iter(0..MAX_WALK_STEP_COUNT / 3);
        fault_indexes.shuffle(random);
        fault_indexes.truncate(MAX_WALK_STEP_COUNT / 20);
        'walk: while path.len() < MAX_WALK_STEP_COUNT {
            let mut steps = list_steps(case, &state);
            steps.shuffle(random);
            let prefers_fault = fault_indexes.contains(&path.len());
            steps.sort_by_key(|step| step.is_fault() != prefers_fault);
            for step in steps {
                match apply_step(case, &state, step) {
                    Err(violation) => {
                        return create_violation(violation, path.into_iter().chain([step]));
                    }
                    Ok(Some(next)) => {
                        state = next;
                        path.push(step);
                        continue 'walk;
                    }
                    Ok(None) => {}
                }
            }
            break;
        }
        state_count += path.len();
    }
    Outcome::Incomplete { state_count }
}
