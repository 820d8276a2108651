//! One replica of the fleet: the product's sync client, a checking store and an editor.

use anyhow::Result;
use cdg_client::sync::ServerConfig;
use cdg_core::MAIN_BRANCH;
use cdg_delta::{FileId, Role, Run};
use cdg_graph::{ActorId, Frontier};
use cdg_protocol::ThreadName;
use cdg_protocol::client::{ClientConfig, SyncClient};
use rand::Rng;

use super::store::{CheckingStore, set_scheduled_time};
use crate::workload::{ActorLog, Editor, Profile, Totals};

pub const UPLOAD_DELTA_COUNT: u32 = 12;

pub struct FleetReplica<'a> {
    pub client: SyncClient,
    pub store: CheckingStore,
    pub totals: Totals,
    editor: Editor<'a>,
    log: ActorLog,
    /// Each replica edits its own file, so its offsets are valid without merging.
    file: FileId,
    file_length: u32,
    /// Scheduled times differ, because they are all that separates the uploads in a joined run.
    min_scheduled_us: u64,
}

impl<'a> FleetReplica<'a> {
    /// Returns a disconnected replica that has saved a prompt and an empty file.
    pub fn new(config: &ServerConfig, thread: ThreadName, mut editor: Editor<'a>) -> Result<Self> {
        let actor = ActorId(editor.random.random());
        let config = ClientConfig::new(
            config.servers.clone(),
            config.token.clone(),
            thread,
            actor.0,
        );
        let mut log = ActorLog::new(actor, Frontier::default(), MAIN_BRANCH);
        log.add_message(Role::User, "Start a new module");
        let file = log.create_file(&format!("src/{actor}.rs"), "");
        let runs = log.take_runs();
        let mut replica = Self {
            client: SyncClient::new(config),
            store: CheckingStore::new(actor),
            totals: Totals::default(),
            editor,
            log,
            file,
            file_length: 0,
            min_scheduled_us: 0,
        };
        replica.save_runs(&runs)?;
        Ok(replica)
    }

    pub fn save_upload(&mut self, scheduled_us: u64) -> Result<()> {
        self.log
            .set_version(self.store.frontier.iter().copied().collect());
        let add_deltas = match self.editor.profile {
            Profile::Agent => Editor::add_agent_turn,
            _ => Editor::add_edits,
        };
        add_deltas(
            &mut self.editor,
            &mut self.log,
            self.file,
            &mut self.file_length,
            UPLOAD_DELTA_COUNT,
        );
        let mut runs = self.log.take_runs();
        let scheduled_us = scheduled_us.max(self.min_scheduled_us);
        self.min_scheduled_us = scheduled_us + 1;
        set_scheduled_time(&mut runs, scheduled_us);
        self.save_runs(&runs)
    }

    fn save_runs(&mut self, runs: &[Run]) -> Result<()> {
        self.totals.add_runs(runs);
        self.totals.add_chunks(&[self.store.save_upload(runs)?]);
        self.client.handle_saved();
        Ok(())
    }
}
