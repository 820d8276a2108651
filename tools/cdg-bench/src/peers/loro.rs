//! Loro, with updates (no snapshot) and `import_batch`.

use anyhow::{Context, Result};
use bytes::Bytes;
use cdg_delta::Run;
use loro::{ExportMode, Frontiers, LoroDoc};

use super::PeerDocument;
use super::deep_thread::{Actor, HistoryDocument};

impl PeerDocument for LoroDoc {
    fn new(peer_id: u64) -> Result<Self> {
        let document = Self::default();
        document.set_peer_id(peer_id)?;
        Ok(document)
    }

    fn import_updates(&mut self, updates: &[&[u8]]) -> Result<()> {
        self.import_batch(&Vec::from_iter(
            updates.iter().map(|update| update.to_vec()),
        ))?;
        Ok(())
    }

    fn apply_runs(&mut self, runs: &[(&str, &Run)]) -> Result<Vec<u8>> {
        let start = self.oplog_vv();
        for &(name, run) in runs {
            let text = self.get_text(name);
            for splice in run.body.list_splices() {
                // Loro may order concurrent inserts differently, which can make its text shorter.
                let offset = (splice.offset as usize).min(text.len_unicode());
                text.delete(
                    offset,
                    (splice.delete_count as usize).min(text.len_unicode() - offset),
                )?;
                text.insert(offset, splice.text)?;
            }
            self.commit();
        }
        Ok(self.export(ExportMode::updates(&start))?)
    }

    fn export_history(&self) -> Result<Vec<u8>> {
        Ok(self.export(ExportMode::all_updates())?)
    }
}

pub fn merge_updates(input: &[Bytes]) -> Result<Vec<String>> {
    let document = Box::leak(Box::new(LoroDoc::default()));
    document.import_updates(&Vec::from_iter(input.iter().map(|bytes| &bytes[..])))?;
    let texts = document.read_texts(None)?;
    document.get_text(super::FIRST_TEXT_NAME).insert(0, "x")?;
    document.commit();
    Ok(texts)
}

impl HistoryDocument for LoroDoc {
    fn encode_actors(actors: &[Actor<'_>]) -> Result<Vec<Vec<u8>>> {
        super::loro_changes::encode_actors(actors)
    }

    fn with_history() -> Result<Self> {
        PeerDocument::new(0)
    }

    fn export_state(&self) -> Result<Vec<u8>> {
        Ok(self.export(ExportMode::Snapshot)?)
    }

    fn export_alternative(&self) -> Result<Vec<u8>> {
        self.export_history()
    }

    fn encode_version(&self) -> Vec<u8> {
        self.oplog_frontiers().encode()
    }

    fn encode_handshake(&self) -> Vec<u8> {
        self.oplog_vv().encode()
    }

    fn read_text(&self, name: &str) -> String {
        self.get_text(name).to_string()
    }

    fn read_texts(&self, version: Option<&[u8]>) -> Result<Vec<String>> {
        if let Some(version) = version {
            // `checkout` takes twenty times as long.
            let version = self
                .frontiers_to_vv(&Frontiers::decode(version)?)
                .context("the version is unknown")?;
            return merge_updates(&[self.export(ExportMode::updates_till(&version))?.into()]);
        }
        let value = self.get_deep_value();
        let texts = value
            .as_map()
            .context("a Loro document's value is not a map")?
            .values();
        Ok(texts
            .filter_map(|text| text.as_string())
            .map(|text| text.to_string())
            .collect())
    }
}
