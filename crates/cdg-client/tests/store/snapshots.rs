//! Snapshot files share blocks, stay bounded, and never yield damaged data.

use bytes::Bytes;

use super::*;

#[test]
fn an_update_appends_only_changed_blocks_and_the_file_stays_bounded() {
    let (directory, store) = create_store();
    let get_file_bytes = || {
        fs::metadata(directory.path().join("snapshots/file"))
            .unwrap()
            .len()
    };
    let mut blocks: Vec<Bytes> = (0..20)
        .map(|seed| generate_text(seed, 1000).into())
        .collect();
    store.write_snapshot("file", &blocks, 0).unwrap();
    for index in 0..50 {
        let previous_bytes = get_file_bytes();
        blocks[index % 20] = generate_text(100 + index as u64, 1000).into();
        store.write_snapshot("file", &blocks, 0).unwrap();
        assert_eq!(store.read_snapshot("file").as_ref(), Some(&blocks));
        assert!(get_file_bytes() <= (previous_bytes + 1300).min(30_000));
    }
}

#[test]
fn a_damaged_or_renamed_file_reads_as_absent() {
    let (directory, store) = create_store();
    let path = directory.path().join("snapshots/file");
    store
        .write_snapshot("file", &["first".into(), "second".into()], 0)
        .unwrap();
    let original = fs::read(&path).unwrap();
    for offset in 0..original.len() {
        let mut damaged = original.clone();
        damaged[offset] ^= 1 << (offset % 8);
        for content in [&damaged[..], &original[..offset]] {
            fs::write(&path, content).unwrap();
            assert_eq!(store.read_snapshot("file"), None, "offset {offset}");
        }
    }
    fs::write(path.with_file_name("other"), original).unwrap();
    assert_eq!(store.read_snapshot("other"), None);
}

#[test]
fn an_open_snapshot_keeps_its_blocks_through_updates_and_removal() {
    let (_directory, store) = create_store();
    let create_block = |seed| Bytes::from(generate_text(seed, 20_000));
    let old_blocks: Vec<_> = (0..4).map(create_block).collect();
    store.write_snapshot("file", &old_blocks, 0).unwrap();
    let (source, mut blocks) = (store.open_snapshot("file").unwrap(), old_blocks.clone());
    let mut buffer = Vec::new();
    for (index, expected) in old_blocks.iter().enumerate() {
        blocks[index] = create_block(10 + index as u64);
        store.write_snapshot("file", &blocks, 0).unwrap();
        source.read_block(index, &mut buffer).unwrap();
        assert_eq!(buffer, *expected);
    }
    store.remove_snapshots().unwrap();
    source.read_block(0, &mut buffer).unwrap();
    assert_eq!(buffer, old_blocks[0]);
}
