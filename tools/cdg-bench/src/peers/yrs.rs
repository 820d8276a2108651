//! Yrs, with version 1 updates and `Update::merge_updates`.

use anyhow::Result;
use bytes::Bytes;
use cdg_delta::Run;
use rayon::prelude::*;
use yrs::updates::decoder::Decode;
use yrs::updates::encoder::{Encode, Encoder, EncoderV1};
use yrs::{
    ClientID, Doc, GetString, OffsetKind, Options, ReadTxn, Snapshot, StateVector, Text, Transact,
    Update, WriteTxn,
};

use super::PeerDocument;
use super::deep_thread::{Actor, HistoryDocument};

fn create_options(peer_id: u64) -> Options {
    Options {
        offset_kind: OffsetKind::Utf16,
        ..Options::with_client_id(ClientID::new(peer_id))
    }
}

impl PeerDocument for Doc {
    fn new(peer_id: u64) -> Result<Self> {
        Ok(Self::with_options(create_options(peer_id)))
    }

    fn import_updates(&mut self, updates: &[&[u8]]) -> Result<()> {
        let mut transaction = self.transact_mut();
        for update in updates {
            transaction.apply_update(Update::decode_v1(update)?)?;
        }
        Ok(())
    }

    fn apply_runs(&mut self, runs: &[(&str, &Run)]) -> Result<Vec<u8>> {
        let start = self.transact().state_vector();
        for &(name, run) in runs {
            let mut transaction = self.transact_mut();
            let text = transaction.get_or_insert_text(name);
            let mut characters = run.body.get_text().chars();
            // Yrs scans the file for each call, and would join adjacent keystrokes anyway.
            for edit in run.body.list_edits() {
                // Yrs orders concurrent inserts differently, which can make its text shorter.
                let length = text.len(&transaction);
                let offset = edit.offset.min(length);
                let delete_count = edit.delete_count.min(length - offset);
                if delete_count > 0 {
                    text.remove_range(&mut transaction, offset, delete_count);
                }
                // Yrs cannot count scalar values, so each must be one UTF-16 unit.
                let inserted =
                    String::from_iter(characters.by_ref().take(edit.insert_count as usize))
                        .replace(|character: char| character.len_utf16() > 1, "\u{fffd}");
                text.insert(&mut transaction, offset, &inserted);
            }
            if runs.len() == 1 {
                // Unlike a state difference, this does not repeat every earlier deletion.
                transaction.commit();
                return Ok(transaction.encode_update_v1());
            }
        }
        Ok(self.transact().encode_diff_v1(&start))
    }

    fn export_history(&self) -> Result<Vec<u8>> {
        Ok(self.transact().encode_diff_v1(&StateVector::default()))
    }
}

pub fn merge_updates(input: &[Bytes]) -> Result<Vec<String>> {
    let mut updates = input
        .iter()
        .map(|bytes| Update::decode_v1(bytes))
        .collect::<Result<Vec<_>, _>>()?;
    let update = if updates.len() == 1 {
        updates.remove(0)
    } else {
        Update::merge_updates(updates)
    };
    let document = Box::leak(Box::new(Doc::default()));
    document.transact_mut().apply_update(update)?;
    let texts = document.read_texts(None)?;
    let text = document.get_or_insert_text(super::FIRST_TEXT_NAME);
    text.insert(&mut document.transact_mut(), 0, "x");
    Ok(texts)
}

/// Returns one update for each run of `actor`. A document cannot change its client ID, so a new one
/// imports the actor's files from `updates`, which are those of the first of `actors`.
fn encode_actor(
    actor: &Actor<'_>,
    actors: &[Actor<'_>],
    updates: &[Vec<Vec<u8>>],
) -> Result<Vec<Vec<u8>>> {
    let parents = actors.iter().zip(&updates[..actor.parent_count]);
    let file_updates = parents
        .flat_map(|(parent, updates)| parent.runs.iter().zip(updates))
        .filter(|((name, _), _)| {
            actor
                .runs
                .iter()
                .any(|(edited_name, _)| edited_name == name)
        });
    let mut document: Doc = PeerDocument::new(actor.peer_id)?;
    document.import_updates(&Vec::from_iter(file_updates.map(|(_, update)| &update[..])))?;
    actor
        .runs
        .chunks(1)
        .map(|run| document.apply_runs(run))
        .collect()
}

impl HistoryDocument for Doc {
    fn encode_actors(actors: &[Actor<'_>]) -> Result<Vec<Vec<u8>>> {
        let mut updates = Vec::new();
        while updates.len() < actors.len() {
            let remaining = &actors[updates.len()..];
            let ready_count = remaining
                .iter()
                .take_while(|actor| actor.parent_count <= updates.len())
                .count();
            let results = remaining[..ready_count]
                .par_iter()
                .map(|actor| encode_actor(actor, actors, &updates));
            updates.extend(results.collect::<Result<Vec<_>>>()?);
        }
        updates
            .iter()
            .map(|updates| Ok(yrs::merge_updates_v1(updates)?))
            .collect()
    }

    fn with_history() -> Result<Self> {
        Ok(Self::with_options(Options {
            skip_gc: true,
            ..create_options(0)
        }))
    }

    fn export_state(&self) -> Result<Vec<u8>> {
        self.export_history()
    }

    fn export_alternative(&self) -> Result<Vec<u8>> {
        Ok(self.transact().encode_diff_v2(&StateVector::default()))
    }

    fn encode_version(&self) -> Vec<u8> {
        self.transact().snapshot().encode_v1()
    }

    fn encode_handshake(&self) -> Vec<u8> {
        self.transact().state_vector().encode_v1()
    }

    fn read_text(&self, name: &str) -> String {
        self.get_or_insert_text(name).get_string(&self.transact())
    }

    fn read_texts(&self, version: Option<&[u8]>) -> Result<Vec<String>> {
        let names = Vec::from_iter(self.transact().root_refs().map(|(name, _)| name.to_owned()));
        let Some(version) = version else {
            return Ok(names.iter().map(|name| self.read_text(name)).collect());
        };
        // `diff_range` would split the blocks of all files again for each file.
        let mut encoder = EncoderV1::new();
        self.transact()
            .encode_state_from_snapshot(&Snapshot::decode_v1(version)?, &mut encoder)?;
        merge_updates(&[encoder.to_vec().into()])
    }
}
