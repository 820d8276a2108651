//! A client that tries to upload with a read-only token and with a revoked token.

use std::time::Duration;

use anyhow::Result;
use rand::rngs::StdRng;

use super::edits::generate_text;
use super::replica::Replica;
use super::{Thread, Workload};
use crate::history::Access;

const ATTEMPT_INTERVAL: Duration = Duration::from_millis(300);

pub(super) fn run_unauthorized_client(
    workload: &Workload,
    thread: &Thread,
    mut random: StdRng,
) -> Result<()> {
    let users = [
        (&workload.reader_endpoint, Access::Read),
        (&workload.revoked_endpoint, Access::Revoked),
    ];
    for (endpoint, access) in users
        .into_iter()
        .cycle()
        .take_while(|_| workload.is_running())
    {
        let mut replica = Replica::start(workload, thread, workload.create_id(), endpoint, access)?;
        replica.append_message(&generate_text(&mut random, 12))?;
        // An error is expected. The checker judges its kind.
        let _ = replica.sync_thread(Duration::from_secs(1));
        replica.get_head()?;
        replica.destroy_store()?;
        std::thread::sleep(ATTEMPT_INTERVAL);
    }
    Ok(())
}
