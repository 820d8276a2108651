//! A file in the `snapshots` directory of a client store.

use std::fs;
use std::path::PathBuf;
use std::sync::LazyLock;

use cdg_client::Store;

const NAME: &str = "name";

/// The store, and the path of its snapshot `NAME`.
static STORE: LazyLock<(Store, PathBuf)> = LazyLock::new(|| {
    let directory = tempfile::tempdir().unwrap().keep();
    fs::create_dir(directory.join("snapshots")).unwrap();
    (
        Store::open(&directory, "a/b").unwrap(),
        directory.join("snapshots").join(NAME),
    )
});

pub fn create_seeds() -> Vec<Vec<u8>> {
    let (store, path) = &*STORE;
    store
        .write_snapshot(NAME, &["first".into(), "second".into()], 0)
        .unwrap();
    vec![fs::read(path).unwrap()]
}

pub fn check_input(input: &[u8]) {
    let (store, path) = &*STORE;
    fs::write(path, input).unwrap();
    store.read_snapshot(NAME);
}
