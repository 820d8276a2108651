//! A delta leaves the store only after its commit, with its request ID and metadata, is durable.

use cdg_sync::ReplicaStore;

use super::*;

#[test]
fn reading_deltas_for_upload_makes_their_commit_durable() {
    let (directory, writer) = create_store();
    let mut uploader = Store::open_existing(directory.path()).unwrap();
    let read_watermark = || fs::read(directory.path().join("watermark")).unwrap_or_default();
    let initial_watermark = read_watermark();
    writer
        .commit_unsynced(create_batch(&[create_message(1, 0, "text")]))
        .unwrap();
    assert_eq!(read_watermark(), initial_watermark);

    assert_eq!(
        uploader
            .read_unacknowledged(&|_| 0, usize::MAX)
            .unwrap()
            .len(),
        1
    );
    let upload_watermark = read_watermark();
    assert_ne!(upload_watermark, initial_watermark);
    writer.flush().unwrap();
    assert_eq!(read_watermark(), upload_watermark);
}
