//! The validation of an upload, and its proposal as the next entry of the log.

use std::collections::BTreeSet;

use cdg_delta::Chunk;
use cdg_wire::{
    BlobReceipt, Refusal, Upload, UploaderRecord, Uploaders, ValidUpload, Version, count_deltas,
    list_blobs,
};

use super::ShardHost;
use super::thread::Append;
use super::upload_state::{Candidate, ChunkPurpose, StepEvent, UploadProofs};
use crate::audit::AuditAction;
use crate::catalog::CatalogRecord;
use crate::context::Context;
use crate::entry::{Content, StoredChunk};
use crate::items::StagedItem;
use crate::keys::ThreadKey;
use crate::pieces::UploadedChunk;
use crate::redaction_records::write_redaction_record;
use crate::rewrite::write_new_entry;
use crate::shards::ClientRead;
use crate::store::WriteBatch;
use crate::{ConnectionId, ThreadId};

impl ShardHost {
    /// Continues the running step once a job can read the chunk of `upload`.
    pub(super) fn resolve_upload(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        upload: Upload,
        purpose: ChunkPurpose,
    ) -> Result<(), Refusal> {
        let chunk = match upload {
            Upload::Runs(runs) => Chunk::encode(&runs),
            Upload::Chunk(chunk) => chunk,
            Upload::Valid(upload) => upload.chunk,
            Upload::Pieces(hash) => {
                let Some(item) = self.get_session(connection)?.1.items.find_item(hash) else {
                    return self.restart_negotiation(context, connection);
                };
                let event = StepEvent::ChunkReadable(UploadedChunk::Staged(item), purpose);
                return self.wait_for_commit(context, connection, event);
            }
        };
        let event = StepEvent::ChunkReadable(UploadedChunk::Inline(chunk), purpose);
        self.continue_step(context, connection, event)
    }

    pub(super) fn accept_upload(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        upload: ValidUpload,
        item: Option<StagedItem>,
        proofs: UploadProofs,
    ) -> Result<(), Refusal> {
        context.admission.remove_backlog(connection);
        self.check_format(context, connection, &upload.chunk)?;
        let (session, thread) = self.get_session(connection)?;
        let mut former_uploaders = proofs.former_uploaders.list_records(&upload.summary.ranges);
        for (_, record) in &mut former_uploaders {
            *record = record.to_restored(&session.identity.user);
        }
        let (key, project) = (&context.config.receipt_keys, thread.name.get_project());
        let blobs = list_blobs(&upload.summary);
        let receipts = blobs
            .iter()
            .map(|&(kind, id)| BlobReceipt::compute(key, project, kind, id));
        let candidate = Candidate {
            has_blob_receipt: blobs.is_empty()
                || proofs.blob_receipt.has_equal_code(receipts.collect()),
            item,
            former_uploaders,
            ..Candidate::new(upload)
        };
        self.check_candidate(context, connection, candidate)
    }

    /// Appends `candidate`, after a job has removed its known deltas and redacted text, if it has any.
    pub(super) fn submit_candidate(
        &mut self,
        context: &mut Context,
        connection: ConnectionId,
        candidate: Candidate,
    ) -> Result<(), Refusal> {
        let (session, thread) = self.get_session(connection)?;
        let summary = &candidate.upload.summary;
        if candidate
            .item
            .is_some_and(|item| thread.items.find_item(item.hash) != Some(item))
        {
            return self.restart_negotiation(context, connection);
        }
        // The sweep of a new fingerprint covers only the entries that were proposed before it.
        if candidate.fingerprint_version != thread.fingerprints.version {
            return self.check_candidate(context, connection, candidate);
        }
        // Pieces are stored already, so the background rewrite redacts them.
        let needs_redaction = !candidate.is_redacted
            && candidate.item.is_none()
            && !thread
                .redactions
                .list_pending_ranges(&summary.ranges)
                .is_empty();
        if needs_redaction
            || summary
                .ranges
                .iter()
                .any(|range| range.start < thread.index.get_length(range.actor))
        {
            let event = StepEvent::DuplicatesReadable(candidate.into());
            return self.wait_for_commit(context, connection, event);
        }
        if !summary.redactions.is_empty() {
            (session.identity)
                .check_role(thread.name.get_project(), cdg_wire::AccessRole::Write)?;
        }
        if !candidate.has_blob_receipt {
            return Err(Refusal::Invalid(
                "the upload names a blob without a valid receipt".into(),
            ));
        }
        if let Some(id) = summary
            .dependencies
            .iter()
            .find(|id| id.sequence >= thread.index.get_length(id.actor))
        {
            // A deposed leader lacks dependencies that the client has from a follower or from
            // another process, so only a confirmed leader may refuse.
            let refusal = Refusal::Invalid(format!(
                "the upload depends on delta {id}, which the thread lacks"
            ));
            let shard = thread.shard;
            self.block_steps(connection)?;
            return context.queue_client_read(shard, connection, ClientRead::Refusal(refusal));
        }
        let (id, identity, is_whole) =
            (session.thread, session.identity.clone(), candidate.is_whole);
        if !summary.redactions.is_empty() {
            self.erase_unfinished_items(context, id, |item, _| Some(item) != candidate.item);
        }
        self.append_candidate(
            context,
            id,
            candidate,
            &identity,
            is_whole.then_some(connection),
        );
        if is_whole {
            Ok(())
        } else {
            self.acknowledge_step(context, connection)
        }
    }

    /// Proposes `candidate` as the next entry. Its commit acknowledges the upload of `connection`.
    pub(super) fn append_candidate(
        &mut self,
        context: &mut Context,
        id: ThreadId,
        candidate: Candidate,
        identity: &cdg_wire::Identity,
        connection: Option<ConnectionId>,
    ) {
        let (user, unix_ms) = (identity.user.clone(), context.get_unix_ms());
        let (thread, upload, mut batch) = (
            &mut self.threads[id],
            candidate.upload,
            WriteBatch::default(),
        );
        let mut chunk = StoredChunk::with_summary(&upload.chunk, &upload.summary);
        let (ranges, redactions) = (upload.summary.ranges, upload.summary.redactions);
        context.outbox.metrics.uploaded_delta_count += count_deltas(&ranges);
        *self.uploaded_bytes.entry(user.clone()).or_default() +=
            upload.chunk.as_bytes().len() as u64;
        if let Some(item) = candidate.item {
            chunk.content = Content::Pieces(item.number);
            thread
                .items
                .finish_item(&mut batch, &thread.name, item, thread.index.end.offset);
        }
        // The scan worker names as its authors the users who have requested the redactions.
        let mut authors = BTreeSet::new();
        if identity.is_scanner() {
            authors.extend(redactions.iter().map(|run| &run.header.author));
        }
        for user in authors
            .is_empty()
            .then_some(&user)
            .into_iter()
            .chain(authors)
        {
            if !redactions.is_empty() {
                context.write_audit_event(
                    &mut batch,
                    user.clone(),
                    AuditAction::Redact,
                    &thread.name,
                );
            }
            if thread.audited_writers.insert_user(user, unix_ms) {
                context.write_audit_event(
                    &mut batch,
                    user.clone(),
                    AuditAction::Write,
                    &thread.name,
                );
            }
        }
        let user = UploaderRecord::new(user);
        let uploaders = Uploaders::from_records(&ranges, candidate.former_uploaders, &user);
        let entry = thread.index.append_entry(ranges, uploaders, chunk);
        if thread.catalog.is_none() {
            thread.write_initial_coverage(&mut batch);
        }
        (thread.catalog)
            .get_or_insert_with(|| {
                CatalogRecord::new(thread.name.clone(), &user.user, upload.time_ms)
            })
            .record_upload(&mut batch, entry.end_position, unix_ms);
        write_new_entry(&mut batch, &thread.name, &entry);
        let redacted_ranges = write_redaction_record(&mut batch, &thread.name, &entry, &redactions);
        if thread
            .index
            .is_checkpoint_due(context.config.checkpoint_interval_bytes)
        {
            batch.put(
                ThreadKey::Checkpoint.build(&thread.name, 0),
                thread.index.take_checkpoint(),
            );
        }
        let format = Version(upload.chunk.get_required_format());
        let is_new_format = thread.raise_reader_version(&mut batch, format);
        let append = Append {
            entry,
            live_runs: upload.live_runs,
            redacted_ranges,
            connection,
        };
        self.propose_write(context, id, batch, Some(append));
        if is_new_format {
            self.refuse_outdated_readers(context, id);
        }
    }
}
