//! `storm --arrival-s`: replicas connect one after another, and keep editing once they are ready.
//!
//! Each is ready at its own version, so it reports what it read and the parent process checks that.

use std::time::{Duration, Instant, SystemTime};

use anyhow::{Context, Result, ensure};
use cdg_core::{Document, MAIN_BRANCH, Unit};
use cdg_graph::{DeltaId, Frontier};

use super::client::{LibraryClient, StormClient};
use super::input::{Description, StormInput};
use super::sample::{Observation, Sample, Samples};
use crate::digest::{compute_hash, compute_tree_digest};
use crate::report::to_milliseconds;
use crate::system;
use crate::target::STEP_TIMEOUT;

const KEYSTROKE_INTERVAL: Duration = Duration::from_millis(160);
/// How many evenly spaced characters of the busiest file are tried for another replica's.
const PROBE_COUNT: u64 = 64;

/// Spreads the replicas over `duration`, those of each machine included.
pub fn get_arrival_delay(index: usize, duration: Duration) -> Duration {
    const GOLDEN_RATIO: f64 = 1.618_033_988_749_895;
    duration.mul_f64((index as f64 * GOLDEN_RATIO).fract())
}

/// Connects `delay` after `start`, and edits until `duration` after it. Returns the replica's
/// sample, whose times count from its own arrival, and the storm's final version.
pub fn rejoin_and_edit(
    client: &mut LibraryClient,
    expected: &Description,
    index: usize,
    (start, duration): (SystemTime, Duration),
) -> Result<(Sample, Frontier)> {
    let delay = get_arrival_delay(index, duration);
    let own_head = client.replica.get_head()?;
    let arrival = start + delay;
    std::thread::sleep(
        arrival
            .duration_since(SystemTime::now())
            .unwrap_or_default(),
    );
    let get_elapsed_ms = || to_milliseconds(arrival.elapsed().unwrap_or_default());
    let start_cpu_ms = system::get_cpu_time_ms();
    let mut sample = Sample {
        arrival_ms: to_milliseconds(delay),
        ..Sample::default()
    };

    client.connect()?;
    sample.acknowledged_ms = client.wait_for_first_sync()?;
    sample.downloaded_ms = get_elapsed_ms();
    let version = client.replica.get_head()?;
    let digest = compute_tree_digest(client.replica.get_document(), &version)?.to_string();
    sample.read_ms = get_elapsed_ms();
    let (branch, path) = (format!("ready-{index}"), &expected.busiest_path);
    client.verify_edit(&branch, path)?;
    sample.edited_ms = get_elapsed_ms();
    let offset = find_foreign_offset(client, &version, &own_head, path)?;
    let message_hash = compute_hash(client.read_cause(&version, path, offset)?);
    sample.ready_ms = get_elapsed_ms();
    sample.ready_cpu_ms = Some(system::get_cpu_time_ms() - start_cpu_ms);
    sample.head_view_file_count = Some(client.get_status()?.head_view.used_file_count as f64);
    sample.observation = Some(Observation {
        version,
        digest,
        offset,
        message_hash,
    });

    let (mut is_rejoined, mut keystroke_time) = (false, Instant::now());
    while !is_rejoined || SystemTime::now() < start + duration {
        if keystroke_time.elapsed() >= KEYSTROKE_INTERVAL {
            keystroke_time = Instant::now();
            (client.replica)
                .write(|transaction| transaction.edit_file(path, &[(0, 0, "x")], Unit::Scalar))?;
        }
        if !is_rejoined && client.get_status()?.pending_transcript_bytes == 0 {
            client.flush_store()?;
            is_rejoined = true;
            sample.rejoin_ms = get_elapsed_ms();
            sample.cpu_ms = Some(system::get_cpu_time_ms() - start_cpu_ms);
        }
        client.wait_for_change()?;
    }
    Ok((sample, wait_for_final_version(client, expected)?))
}

/// Returns a character of `path` that `own_head` lacks, or else the last one that was tried.
fn find_foreign_offset(
    client: &mut LibraryClient,
    version: &[DeltaId],
    own_head: &[DeltaId],
    path: &str,
) -> Result<u64> {
    let document = client.replica.get_document();
    let length = document.read_file(version, path)?.chars().count() as u64;
    let mut offset = 0;
    for index in 0..PROBE_COUNT {
        offset = length * index / PROBE_COUNT;
        let spans = document.blame_file(version, path, offset, Some(1), Unit::Scalar)?;
        if !document.contains_version(own_head, &[spans[0].delta])? {
            break;
        }
    }
    Ok(offset)
}

fn wait_for_final_version(client: &mut LibraryClient, expected: &Description) -> Result<Frontier> {
    client.replica.switch_branch(MAIN_BRANCH)?;
    let deadline = Instant::now() + STEP_TIMEOUT;
    loop {
        client.driver.sync(STEP_TIMEOUT)?;
        match client.verify_files(expected) {
            Err(_) if Instant::now() < deadline => std::thread::sleep(Duration::from_secs(1)),
            result => return result,
        }
    }
}

/// Compares what each replica read with a document of the input's chunks, at the same version.
pub fn verify_observations(input: &StormInput, samples: &Samples) -> Result<()> {
    let mut document = Document::default();
    for chunk in [input.get_history(), &input.list_all_unsynced_chunks()].concat() {
        document.add_chunk(chunk)?;
    }
    let path = &input.description.busiest_path;
    for (index, sample) in samples {
        let observation = (sample.observation.as_ref()).context("a replica reported no version")?;
        let Observation {
            version, offset, ..
        } = observation;
        ensure!(
            compute_tree_digest(&mut document, version)?.to_string() == observation.digest,
            "replica {index} read wrong text or provenance"
        );
        let spans = document.blame_file(version, path, *offset, Some(1), Unit::Scalar)?;
        ensure!(
            compute_hash(document.get_message(spans[0].message)?.text) == observation.message_hash,
            "offset {offset} of {path} led replica {index} to a wrong message"
        );
    }
    Ok(())
}
