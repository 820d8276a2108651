//! Lets a command read messages whose text the store does not have yet.

use std::sync::Mutex;

use cdg_client::sync::{ServerConfig, SyncDriver};
use cdg_client::{Document, Store, TranscriptFetcher};
use cdg_graph::DeltaId;

use crate::error::{Error, Result};

/// The connection of the store that needed one last. A command reads many messages, one by one.
static CONNECTION: Mutex<Option<(Store, SyncDriver, TranscriptFetcher)>> = Mutex::new(None);

/// Runs `read`, and again after fetching each transcript that it lacks from the configured server.
pub fn read_with_transcripts<T>(
    document: &mut Document,
    read: impl Fn(&mut Document) -> cdg_core::Result<T>,
) -> Result<T> {
    loop {
        match read(document) {
            Err(cdg_core::Error::MissingTranscript(delta)) => {
                fetch_transcript(document.get_source(), delta).map_err(|error| match error {
                    Error::Sync(cause) => cdg_client::Error::Fetch(delta, cause).into(),
                    error => error,
                })?
            }
            result => return Ok(result?),
        }
    }
}

fn fetch_transcript(store: &Store, delta: DeltaId) -> Result<()> {
    let mut connection = CONNECTION.lock().expect("no fetch has panicked");
    connection.take_if(|(other, ..)| other.get_directory() != store.get_directory());
    let (_, driver, fetcher) = match &mut *connection {
        Some(connection) => connection,
        connection => {
            let server = ServerConfig::from_environment(None)?;
            let driver = SyncDriver::start(server, store.get_thread().parse()?, store.clone())?;
            connection.insert((store.clone(), driver, TranscriptFetcher::default()))
        }
    };
    Ok(fetcher.fetch_transcript(driver, store, delta)?)
}
