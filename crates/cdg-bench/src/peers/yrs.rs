//! Yrs, with version 1 updates and `Update::merge_updates`.

use anyhow::Result;
use bytes::Bytes;
use cdg_delta::Run;
use yrs::updates::decoder::Decode;
use yrs::{
    ClientID, Doc, GetString, OffsetKind, Options, ReadTxn, StateVector, Text, Transact, Update,
    WriteTxn,
};

use super::PeerDocument;

impl PeerDocument for Doc {
    fn new(peer_id: u64) -> Result<Self> {
        Ok(Self::with_options(Options {
            offset_kind: OffsetKind::Utf16,
            ..Options::with_client_id(ClientID::new(peer_id))
        }))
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
            for splice in run.body.list_splices() {
                // Yrs orders concurrent inserts differently, which can make its text shorter.
                let length = text.len(&transaction);
                let offset = splice.offset.min(length);
                let delete_count = splice.delete_count.min(length - offset);
                if delete_count > 0 {
                    text.remove_range(&mut transaction, offset, delete_count);
                }
                // Yrs cannot count scalar values, so each must be one UTF-16 unit.
                let inserted = splice
                    .text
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
    let names = Vec::from_iter(
        document
            .transact()
            .root_refs()
            .map(|(name, _)| name.to_owned()),
    );
    Ok(names
        .into_iter()
        .map(|name| {
            document
                .get_or_insert_text(name)
                .get_string(&document.transact())
        })
        .collect())
}
