//! Checks a recorded history against the promises of docs/guarantees.md.
//!
//! The starts and ends of all events are replayed in time order. What was acknowledged when a call
//! started is required when it ends. Faults excuse nothing, except that a restore withdraws the
//! acknowledgements since its backup began, and that a damaged store may report corruption.

mod blobs;
mod checkouts;
mod graph;
mod state;
mod stores;
mod texts;

use std::collections::{BTreeMap, BTreeSet};

use serde::Serialize;

use self::blobs::BlobChecker;
use self::checkouts::CheckoutChecker;
use self::stores::StoreChecker;
use crate::history::{Action, CheckoutAction, Event, Outcome};

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Promise {
    /// A store keeps each delta that it has saved or shown.
    SavedDeltasSurvive,
    /// A sync delivers every delta that was acknowledged to anyone before it began.
    AcknowledgedDeltasArrive,
    /// A store holds exactly the ancestors of its heads, each once, and only deltas that were written.
    CausalDelivery,
    /// A version shows exactly the content of its ancestors.
    CompleteState,
    /// All replicas give the same answers at one version, and one order of characters at all versions.
    Convergence,
    /// Blame names the delta that inserted each character, and its cause.
    Provenance,
    /// Local calls fail only if they need pending text, and a sync fails only by its timeout.
    Availability,
    Erasure,
    Authorization,
}

#[derive(Debug, thiserror::Error)]
#[error("{promise:?} is violated by the event with end_us {end_us}: {description}")]
pub struct Violation {
    pub promise: Promise,
    pub end_us: u64,
    pub description: String,
}

/// A violation whose event the caller knows.
type CheckResult<T = ()> = Result<T, (Promise, String)>;

macro_rules! require {
    ($promise:ident, $condition:expr, $($description:tt)+) => {
        if !$condition {
            return Err(($crate::checker::Promise::$promise, format!($($description)+)));
        }
    };
}
use require;

/// How much a history exercised.
#[derive(Debug, Default, Serialize)]
pub struct Summary {
    pub faults: BTreeMap<String, usize>,
    pub counts: BTreeMap<String, usize>,
}

impl Summary {
    pub fn add_summary(&mut self, other: Summary) {
        for (totals, counts) in [
            (&mut self.faults, other.faults),
            (&mut self.counts, other.counts),
        ] {
            for (name, count) in counts {
                *totals.entry(name).or_default() += count;
            }
        }
    }

    pub(crate) fn add_count(&mut self, name: &str, count: usize) {
        *self.counts.entry(name.to_owned()).or_default() += count;
    }

    fn count_event(&mut self, event: &Event) {
        match &event.action {
            Action::Fault { name, .. } => *self.faults.entry(name.clone()).or_default() += 1,
            Action::SyncBlob { .. } => self.add_count("blob_syncs", 1),
            Action::SearchReplicas(_) => self.add_count("replica_searches", 1),
            Action::Checkout(_, action) => {
                let name = match action {
                    CheckoutAction::WriteLine { .. } => "checkout_edits",
                    CheckoutAction::Sync => "checkout_syncs",
                    CheckoutAction::InterruptSync => "interrupted_checkout_syncs",
                    CheckoutAction::FailBlame(_) => "checkout_blame_errors",
                    CheckoutAction::StartWatcher | CheckoutAction::KillWatcher => return,
                    CheckoutAction::ReadLines(_) => "checkout_reads",
                    CheckoutAction::Blame { .. } => "checkout_blames",
                };
                self.add_count(name, 1);
            }
            Action::BackUp => self.add_count("backups", 1),
            Action::Call(call) => {
                self.add_count("calls", 1);
                match &call.outcome {
                    Outcome::Result(_) if call.method == "sync" => self.add_count("syncs", 1),
                    Outcome::Result(result)
                        if result["pending_transcript_bytes"].as_u64() > Some(0) =>
                    {
                        self.add_count("statuses_with_pending_text", 1)
                    }
                    Outcome::Result(_) => {}
                    Outcome::Error { kind, .. } => self.add_count(&format!("{kind}_errors"), 1),
                    Outcome::Unknown => self.add_count("interrupted_calls", 1),
                }
            }
            _ => {}
        }
    }
}

/// Returns the first violation of the first thread that has one.
pub fn check_history(events: &[Event]) -> Result<Summary, Violation> {
    let mut summary = Summary::default();
    events.iter().for_each(|event| summary.count_event(event));
    let threads: BTreeSet<_> = events
        .iter()
        .filter_map(|event| event.thread.as_ref())
        .collect();
    for thread in threads {
        let is_relevant = |event: &&Event| event.thread.as_ref().is_none_or(|name| name == thread);
        let events: Vec<_> = events.iter().filter(is_relevant).collect();
        check_thread(&events, &mut summary)?;
    }
    Ok(summary)
}

fn check_thread(events: &[&Event], summary: &mut Summary) -> Result<(), Violation> {
    let mut boundaries: Vec<_> = events
        .iter()
        .flat_map(|&event| [(event.start_us, false, event), (event.end_us, true, event)])
        .collect();
    boundaries.sort_by_key(|&(time_us, is_end, _)| (time_us, is_end));
    let mut stores = StoreChecker::new(events);
    let mut blobs = BlobChecker::default();
    let mut checkouts = CheckoutChecker::default();
    let mut end_us = 0;
    let result = boundaries.into_iter().try_for_each(|(_, is_end, event)| {
        end_us = event.end_us;
        if is_end {
            blobs.end_event(event)?;
            checkouts.end_event(event)?;
            stores.end_event(event)
        } else {
            blobs.start_event(event);
            checkouts.start_event(event);
            stores.start_event(event)
        }
    });
    result
        .and_then(|()| stores.finish_history(summary))
        .map_err(|(promise, description)| Violation {
            promise,
            end_us,
            description,
        })
}
