//! Checks the lines in the files of working directories, and the prompt that blame names for each.

use std::collections::{BTreeSet, HashMap};

use super::{CheckResult, require};
use crate::history::{Action, CheckoutAction, Event, StoreId};

const PENDING_TEXT_ERROR: &str = "the transcript of delta";

type Lines<'a> = BTreeSet<&'a str>;

#[derive(Default)]
pub(super) struct CheckoutChecker<'a> {
    prompts_by_line: HashMap<&'a str, &'a str>,
    /// What the files of each checkout must hold.
    expected: HashMap<StoreId, Lines<'a>>,
    acknowledged: Lines<'a>,
    backed_up: Lines<'a>,
    /// What each running sync or backup must receive, by its start time.
    required: HashMap<u64, Lines<'a>>,
    blames_by_revision: HashMap<&'a str, &'a [(String, String)]>,
    restore_time_us: u64,
    watched: BTreeSet<StoreId>,
    /// The checkouts that may have downloaded files without their message text.
    incomplete: BTreeSet<StoreId>,
    /// Whether a checkout was incomplete at a restore, so that any other may lack that text too.
    may_have_lost_text: bool,
}

impl<'a> CheckoutChecker<'a> {
    pub fn start_event(&mut self, event: &'a Event) {
        use CheckoutAction::{InterruptSync, StartWatcher, Sync};
        if let Action::Checkout(checkout, Sync | InterruptSync | StartWatcher) = event.action {
            self.incomplete.insert(checkout);
        }
        match &event.action {
            Action::Checkout(_, CheckoutAction::WriteLine { line, prompt }) => {
                self.prompts_by_line.insert(line, prompt);
            }
            Action::Checkout(_, Sync) | Action::BackUp => {
                self.required
                    .insert(event.start_us, self.acknowledged.clone());
            }
            Action::Checkout(checkout, StartWatcher) => {
                self.watched.insert(*checkout);
            }
            _ => {}
        }
    }

    pub fn end_event(&mut self, event: &'a Event) -> CheckResult {
        let required = self.required.remove(&event.start_us).unwrap_or_default();
        match &event.action {
            Action::BackUp => self.backed_up = required,
            Action::Restore => {
                self.restore_time_us = event.end_us;
                for lines in self.required.values_mut() {
                    lines.retain(|line| self.backed_up.contains(line));
                }
                self.acknowledged = self.backed_up.clone();
                self.may_have_lost_text |= !self.incomplete.is_empty();
            }
            Action::Checkout(checkout, CheckoutAction::KillWatcher) => {
                self.watched.remove(checkout);
            }
            Action::Checkout(checkout, CheckoutAction::FailBlame(error)) => {
                let may_lack_text = self.may_have_lost_text || self.incomplete.contains(checkout);
                require!(
                    Availability,
                    may_lack_text && error.contains(PENDING_TEXT_ERROR),
                    "{error}"
                );
            }
            Action::Checkout(checkout, CheckoutAction::WriteLine { line, .. }) => {
                self.expected.entry(*checkout).or_default().insert(line);
            }
            Action::Checkout(checkout, CheckoutAction::Sync) => {
                let expected = self.expected.entry(*checkout).or_default();
                if event.start_us > self.restore_time_us {
                    self.acknowledged.extend(expected.iter());
                }
                expected.extend(required);
                if !self.watched.contains(checkout) {
                    self.incomplete.remove(checkout);
                }
            }
            Action::Checkout(checkout, CheckoutAction::ReadLines(lines)) => {
                self.check_lines(*checkout, lines)?;
            }
            Action::Checkout(_, CheckoutAction::Blame { revision, lines }) => {
                self.check_blame(revision, lines)?;
            }
            _ => {}
        }
        Ok(())
    }

    fn check_lines(&mut self, checkout: StoreId, lines: &'a [String]) -> CheckResult {
        let mut actual = Lines::new();
        for line in lines {
            let is_known = self.prompts_by_line.contains_key(line.as_str());
            require!(CompleteState, is_known, "nobody wrote the line {line:?}");
            require!(
                CompleteState,
                actual.insert(line),
                "the line {line} is duplicated"
            );
        }
        let expected = self.expected.entry(checkout).or_default();
        for line in expected.iter() {
            if self.acknowledged.contains(line) {
                require!(
                    AcknowledgedDeltasArrive,
                    actual.contains(line),
                    "the files lack {line}"
                );
            }
            require!(
                SavedDeltasSurvive,
                actual.contains(line),
                "the files lost {line}"
            );
        }
        *expected = actual;
        Ok(())
    }

    fn check_blame(&mut self, revision: &'a str, lines: &'a [(String, String)]) -> CheckResult {
        for (line, prompt) in lines {
            let expected = self.prompts_by_line.get(line.as_str());
            require!(
                Provenance,
                expected == Some(&prompt.as_str()),
                "the line {line} has the prompt {prompt:?}, not {expected:?}"
            );
        }
        let first_lines = *self.blames_by_revision.entry(revision).or_insert(lines);
        require!(
            Convergence,
            first_lines == lines,
            "{revision} has two texts"
        );
        Ok(())
    }
}
