//! Gives the cluster the blobs of a displaced shard, and their redactions.

use cdg_client::sync::RequestClient;
use cdg_delta::BlobId;
use cdg_host::displaced::ShardHistories;
use cdg_host::{StoredBlob, read_next_blobs};
use cdg_wire::blobs::collect_batch;
use cdg_wire::{
    BLOB_PIECE_BYTES, BlobKind, BlobOperation, BlobPiece, BlobResult, Request, Response,
};

use super::Result;

const PAGE_BYTES: usize = 4 << 20;

pub(super) fn upload_blobs(
    client: &mut RequestClient,
    histories: &mut ShardHistories,
) -> Result<()> {
    let shard = histories.shard;
    for (project, redactions) in histories.list_blob_projects()? {
        // A blob with redacted ranges is accepted only after those.
        let redactions = redactions
            .into_iter()
            .map(|redaction| BlobOperation::Redact {
                redaction,
                shard: Some(shard),
            });
        run_operations(client, &project, redactions)?;
        let mut last_id = None;
        while let mut blobs =
            read_next_blobs(histories.displaced, shard, &project, last_id, PAGE_BYTES)?
            && let Some(last) = blobs.last()
        {
            last_id = Some(last.id);
            blobs.retain(|blob| blob.is_finished);
            let checks = blobs.iter().map(|blob| BlobOperation::Check {
                id: blob.id,
                kind: BlobKind::File,
            });
            for (blob, result) in blobs.iter().zip(run_operations(client, &project, checks)?) {
                if !matches!(result, BlobResult::Stored(_)) {
                    upload_blob(client, &project, blob)?;
                }
            }
        }
    }
    Ok(())
}

fn upload_blob(client: &mut RequestClient, project: &str, blob: &StoredBlob) -> Result<()> {
    let (id, content) = (blob.id, &blob.content[..]);
    let create_put = |index, content| BlobOperation::Put {
        id,
        piece: BlobPiece::compress(index, content),
    };
    let last_operation = if content.len() <= BLOB_PIECE_BYTES {
        create_put(None, content)
    } else {
        let pieces = (0..).zip(content.chunks(BLOB_PIECE_BYTES));
        let puts = pieces.map(|(index, piece)| create_put(Some(index), piece));
        BlobOperation::Finish {
            id,
            piece_count: run_operations(client, project, puts)?.len() as u32,
            content_hash: BlobId::compute(content),
        }
    };
    match &run_operations(client, project, [last_operation])?[..] {
        [BlobResult::Stored(_)] => Ok(()),
        results => Err(format!("the upload of blob {id} has ended with {results:?}").into()),
    }
}

/// Returns the final result of each operation, in order.
fn run_operations(
    client: &mut RequestClient,
    project: &str,
    operations: impl IntoIterator<Item = BlobOperation>,
) -> Result<Vec<BlobResult>> {
    let (mut operations, mut final_results) = (operations.into_iter(), Vec::new());
    while let batch = collect_batch(BLOB_PIECE_BYTES, || operations.next())
        && !batch.is_empty()
    {
        let request = Request::Blobs {
            project: project.into(),
            operations: batch,
        };
        let results = loop {
            match client.send_request(&request)? {
                Response::Blobs(results) if results.contains(&BlobResult::Incomplete) => {}
                Response::Blobs(results) => break results,
                _ => return Err("a blob request has a response of another kind".into()),
            }
        };
        for result in results {
            match result {
                BlobResult::Unavailable(reason) => return Err((*reason).into()),
                BlobResult::Unmigrated => return Err(cdg_wire::blobs::MIGRATION_REASON.into()),
                result => final_results.push(result),
            }
        }
    }
    Ok(final_results)
}
