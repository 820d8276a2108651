//! Clients whose commands must succeed while a fault is active.

use anyhow::{Context, Result};
use cdg_testkit::{DEFAULT_TIMEOUT, Endpoint};
use rand::SeedableRng;
use rand::rngs::StdRng;

use super::blobs::{clone_thread, sync_blobs, write_blob};
use super::{Thread, ThreadKind, Workload};
use crate::files::remove_directory;

/// Hashes select the shards, so several threads and blobs are needed to involve every leader.
const THREAD_COUNT: usize = 6;
const BLOBS_PER_SYNC: usize = 3;

impl Workload<'_> {
    /// Fails unless a user who knows only one of `addresses`, whichever it is, can download and
    /// upload blobs. Each command has `DEFAULT_TIMEOUT`.
    pub fn require_progress(&self, addresses: &[String], random: &mut StdRng) -> Result<()> {
        std::thread::scope(|scope| {
            let handles = [(); THREAD_COUNT].map(|()| {
                let random = StdRng::from_rng(random);
                scope.spawn(|| self.transfer_blobs(addresses, random))
            });
            let results = handles.map(|handle| handle.join().expect("a client panicked"));
            results.into_iter().collect()
        })
    }

    fn transfer_blobs(&self, addresses: &[String], mut random: StdRng) -> Result<()> {
        let name = format!("{}-progress-{}", self.get_shared_thread(), self.create_id());
        let thread = Thread::new(name, ThreadKind::Blobs);
        self.create_thread(&thread, DEFAULT_TIMEOUT)?;
        let mut transfer_through = |address: &String| -> Result<()> {
            let endpoint = Endpoint {
                addresses: vec![address.clone()],
                ..self.writer_endpoint.clone()
            };
            let (directory, _) = clone_thread(self, &thread, &endpoint, DEFAULT_TIMEOUT)?;
            let paths = (0..BLOBS_PER_SYNC)
                .map(|_| write_blob(self, &thread, &directory, &mut random))
                .collect::<Result<_>>()?;
            sync_blobs(self, &thread, &endpoint, &directory, paths, DEFAULT_TIMEOUT)?;
            Ok(remove_directory(&directory)?)
        };
        addresses.iter().try_for_each(|address| {
            transfer_through(address).with_context(|| format!("a client of {address} failed"))
        })
    }
}
