//! Bounds the time for which a replica relies on a head view, and reports a wrong one.

use std::thread::JoinHandle;
use std::time::{Duration, Instant};

use cdg_core::HeadViewStatus;
use rustix::time::{ClockId, clock_gettime};

use super::Replica;
use crate::Error;

/// If the owner has run no background work for this long after a read, the next read or write confirms the view.
const MAX_UNCONFIRMED_TIME: Duration = Duration::from_secs(10);

/// For this long, the merges yield to the download of transcripts and to the machine's other processes.
const MAX_YIELD_TIME: Duration = Duration::from_secs(6);
/// The replicas of a storm store their last transcripts within about this time of each other.
const STORM_DELAY: Duration = Duration::from_secs(2);
/// A step that had less than half of a core is followed by a pause this many times as long as that excess.
const BACKOFF_FACTOR: u32 = 8;
const MAX_BACKOFF: Duration = Duration::from_secs(1);

/// When background work may merge the next file. Other replicas on the machine may not be ready yet.
struct ConfirmationSchedule {
    yield_end_time: Instant,
    next_step_time: Instant,
    /// The time from the end of the download to the first step.
    delay: Duration,
}

impl ConfirmationSchedule {
    fn new(now: Instant, delay: Duration) -> Self {
        Self {
            yield_end_time: now + MAX_YIELD_TIME,
            next_step_time: now + delay,
            delay,
        }
    }

    fn poll_step(&mut self, now: Instant, has_pending_transcripts: bool) -> bool {
        if has_pending_transcripts {
            self.next_step_time = self.next_step_time.max(now + self.delay);
        }
        now >= self.yield_end_time || now >= self.next_step_time && !has_pending_transcripts
    }

    fn record_step(&mut self, start_time: Instant, end_time: Instant, cpu_time: Duration) {
        let excess = (end_time - start_time).saturating_sub(2 * cpu_time);
        self.next_step_time = end_time + (excess * BACKOFF_FACTOR).min(MAX_BACKOFF);
    }
}

fn get_process_cpu_time() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime)
        .try_into()
        .unwrap_or_default()
}

#[derive(Default)]
pub(super) struct HeadViewMonitor {
    schedule: Option<ConfirmationSchedule>,
    /// The last refresh at which no read was unconfirmed.
    confirmed_time: Option<Instant>,
    has_reported_mismatch: bool,
    /// Sends that report to the cluster.
    report_thread: Option<JoinHandle<()>>,
}

impl Replica {
    /// Returns whether reads have used a head view, and whether this replica's merge has confirmed them.
    pub fn get_head_view_status(&self) -> HeadViewStatus {
        self.document.get_head_view_status()
    }

    /// Merges the files that were read through a head view, and compares the results with it.
    /// [`Self::prepare_merges`] and [`crate::Maintenance`] do that in steps.
    pub fn confirm_head_view(&mut self) -> Result<HeadViewStatus, Error> {
        let result = self.document.confirm_head_view();
        self.report_head_view_mismatch();
        Ok(result.map(|()| self.get_head_view_status())?)
    }

    /// As [`Self::confirm_head_view`], for one file. Returns false if there is none, or if it is too early.
    pub(crate) fn confirm_next_file_view(&mut self) -> Result<bool, Error> {
        let pending_bytes = self.get_store().get_counts()?.pending_transcript_bytes;
        let delay = match self.get_store().get_head_view_slot().has_backlog() {
            true => STORM_DELAY,
            false => Duration::ZERO,
        };
        let (now, schedule) = (Instant::now(), &mut self.head_view_monitor.schedule);
        let schedule = schedule.get_or_insert_with(|| ConfirmationSchedule::new(now, delay));
        if !schedule.poll_step(now, pending_bytes > 0) {
            return Ok(false);
        }
        let start_cpu_time = get_process_cpu_time();
        let result = self.document.confirm_next_file_view();
        let cpu_time = get_process_cpu_time().saturating_sub(start_cpu_time);
        schedule.record_step(now, Instant::now(), cpu_time);
        self.report_head_view_mismatch();
        Ok(result?)
    }

    pub(super) fn confirm_overdue_head_view(&mut self) -> Result<(), Error> {
        let (now, status) = (Instant::now(), self.report_head_view_mismatch());
        let confirmed_time = self.head_view_monitor.confirmed_time.get_or_insert(now);
        if status.unconfirmed_file_count == 0 {
            *confirmed_time = now;
            self.head_view_monitor.schedule = None;
            return Ok(());
        }
        // On a busy machine the read itself can take longer than the limit.
        let read_time = (self.document.get_source().get_head_view_slot()).get_read_time();
        if now
            >= read_time.map_or(*confirmed_time, |time| time.max(*confirmed_time))
                + MAX_UNCONFIRMED_TIME
        {
            self.confirm_head_view()?;
        }
        Ok(())
    }

    fn report_head_view_mismatch(&mut self) -> HeadViewStatus {
        let status = self.get_head_view_status();
        if status.has_mismatch
            && !std::mem::replace(&mut self.head_view_monitor.has_reported_mismatch, true)
        {
            tracing::error!(
                thread = self.get_store().get_thread(),
                "the cluster's head view differs from this replica's merge and was dropped; read the \
                 files again, and check the edits that were saved since the sync began"
            );
            self.head_view_monitor.report_thread =
                self.get_store().get_head_view_slot().report_mismatch();
        }
        status
    }
}

impl Drop for Replica {
    fn drop(&mut self) {
        if !std::thread::panicking()
            && let Err(error) = self.confirm_head_view()
        {
            tracing::warn!(%error, "failed to confirm the head view");
        }
        // The process may exit next. The request's timeout bounds the wait.
        if let Some(thread) = self.head_view_monitor.report_thread.take() {
            thread.join().ok();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn merges_yield_to_transcripts_and_other_processes_for_a_bounded_time() {
        let start_time = Instant::now();
        let get_time = |elapsed_ms| start_time + Duration::from_millis(elapsed_ms);
        let mut schedule = ConfirmationSchedule::new(start_time, Duration::ZERO);
        assert!(schedule.poll_step(start_time, false));
        let mut waiting = ConfirmationSchedule::new(start_time, Duration::ZERO);
        assert!(!waiting.poll_step(get_time(5900), true));
        schedule.record_step(start_time, get_time(20), Duration::from_millis(10));
        assert!(schedule.poll_step(get_time(20), false));
        schedule.record_step(get_time(20), get_time(120), Duration::from_millis(10));
        assert!(!schedule.poll_step(get_time(750), false));
        assert!(schedule.poll_step(get_time(760), false));
        schedule.record_step(get_time(5000), get_time(5900), Duration::ZERO);
        assert!(schedule.poll_step(get_time(6000), true));
    }

    #[test]
    fn merges_of_a_storm_start_a_delay_after_the_last_transcript() {
        let start_time = Instant::now();
        let get_time = |elapsed_ms| start_time + Duration::from_millis(elapsed_ms);
        let mut schedule = ConfirmationSchedule::new(start_time, STORM_DELAY);
        assert!(!schedule.poll_step(get_time(0), false));
        assert!(!schedule.poll_step(get_time(1000), true));
        assert!(!schedule.poll_step(get_time(2900), false));
        assert!(schedule.poll_step(get_time(3000), false));
        assert!(!schedule.poll_step(get_time(5900), true));
        assert!(schedule.poll_step(get_time(6000), false));
    }
}
