//! A migration shuts out format 1 processes, and never turns damage into missing history.

use rusqlite::{Connection, OpenFlags};

use super::*;

const FIXTURE: &str = concat!(
    env!("CARGO_MANIFEST_DIR"),
    "/../cdg/tests/fixtures/formats/0.1/store"
);

fn copy_fixture() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    for name in ["store.db", "pack", "saved"] {
        fs::copy(Path::new(FIXTURE).join(name), directory.path().join(name)).unwrap();
    }
    directory
}

#[test]
fn a_format_1_process_cannot_write_after_the_migration() {
    let directory = copy_fixture();
    let open_database = || {
        let path = directory.path().join("store.db");
        Connection::open_with_flags_and_vfs(path, OpenFlags::default(), cdg_client::register_vfs())
            .unwrap()
    };
    let connection = open_database();
    let insert =
        |key| connection.execute("INSERT OR REPLACE INTO metadata VALUES (?1, x'07')", [key]);
    insert("before").unwrap();

    let store = Store::open_existing(directory.path()).unwrap();
    assert_eq!(store.get_metadata("before").unwrap(), Some(vec![7]));
    assert_eq!(store.get_counts().unwrap().unacknowledged_count, 1);
    assert!(
        insert("after")
            .unwrap_err()
            .to_string()
            .contains("upgrade cdg")
    );
    drop(connection);
    assert_eq!(
        open_database().pragma_query_value(None, "user_version", |row| row.get(0)),
        Ok(2)
    );
    assert!(!directory.path().join("pack").exists());
    store.check_integrity().unwrap();
}

#[test]
fn a_damaged_store_is_refused_and_migrates_once_it_is_repaired() {
    let expected = read_all_runs(&Store::open_existing(copy_fixture().path()).unwrap()).unwrap();
    for name in ["store.db", "pack"] {
        let original = fs::read(Path::new(FIXTURE).join(name)).unwrap();
        let mut detected_count = 0;
        for offset in (200..original.len()).step_by(original.len() / 20) {
            let directory = copy_fixture();
            let mut damaged = original.clone();
            damaged[offset] ^= 1;
            fs::write(directory.path().join(name), damaged).unwrap();
            let store = Store::open_existing(directory.path()).or_else(|error| {
                assert!(matches!(error, StoreError::Corrupt { .. }), "{error}");
                detected_count += 1;
                fs::write(directory.path().join(name), &original).unwrap();
                Store::open_existing(directory.path())
            });
            assert!(read_all_runs(&store.unwrap()).unwrap() == expected);
        }
        assert!(detected_count > 5, "{name}");
    }
}
