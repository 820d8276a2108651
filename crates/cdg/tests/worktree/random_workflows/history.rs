//! Subsets of a seed's steps, and the search for a small one that fails in the same way.

use std::fmt;

use super::STEP_COUNT;

/// A step makes its choices from its own position in the seed's random stream, so removing another
/// step changes only the files among which it chooses.
#[derive(Clone, Copy)]
pub struct Step {
    pub number: usize,
    pub random_position: u128,
}

pub struct History {
    pub seed: u64,
    /// `None` selects all steps.
    pub steps: Option<Vec<Step>>,
}

impl History {
    /// Parses `SEED` or `SEED:NUMBER@POSITION,...`, which [`Failure`] prints.
    pub fn parse(text: &str) -> Self {
        let parse_step = |text: &str| {
            let (number, position) = text.split_once('@').expect("a step is NUMBER@POSITION");
            Step {
                number: number.parse().unwrap(),
                random_position: position.parse().unwrap(),
            }
        };
        let mut parts = text.splitn(2, ':');
        Self {
            seed: parts.next().unwrap().parse().unwrap(),
            steps: (parts.next()).map(|steps| steps.split(',').map(parse_step).collect()),
        }
    }
}

pub struct Failure {
    pub seed: u64,
    pub reason: String,
    /// The steps up to the one that failed.
    pub steps: Vec<Step>,
    pub log: Vec<String>,
}

impl Failure {
    /// Returns the name of the check that failed, such as `lost`.
    fn get_check_name(&self) -> &str {
        self.reason.split([':', '\n']).next().unwrap_or_default()
    }
}

impl fmt::Display for Failure {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let steps = self.steps.iter();
        let steps = steps.map(|step| format!("{}@{}", step.number, step.random_position));
        let (steps, log) = (Vec::from_iter(steps).join(","), self.log.join("\n  "));
        let Self { reason, seed, .. } = self;
        write!(formatter, "{reason}\n  history {seed}:{steps}\n  {log}")
    }
}

/// Removes runs of steps, and then single steps, while the same check fails.
pub fn shrink_failure(
    mut failure: Failure,
    run_history: impl Fn(&History) -> Result<(), Failure>,
) -> Failure {
    for run_length in [STEP_COUNT / 8, 2, 1, 1] {
        let mut end = failure
            .steps
            .partition_point(|step| step.number < STEP_COUNT);
        while end > 0 && failure.steps.len() > run_length {
            let (start, mut steps) = (end.saturating_sub(run_length), failure.steps.clone());
            steps.drain(start..end);
            let history = History {
                seed: failure.seed,
                steps: Some(steps),
            };
            if let Err(smaller) = run_history(&history)
                && smaller.get_check_name() == failure.get_check_name()
            {
                failure = smaller;
            }
            end = start.min(failure.steps.len());
        }
    }
    failure
}
