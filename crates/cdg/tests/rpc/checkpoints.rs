//! Changes to `snapshots/index` while a process that loaded it is running.

use cdg_client::Replica;
use cdg_core::{Options, Unit};
use cdg_delta::FileMode;

use super::*;

const SAVE_COUNT: u64 = 4000;
const SECRET: &str = "sk-Zq83hTbW01xvKp";

/// Returns a store in which every save is a merge, and whose checkpoint has page blocks.
fn create_paged_store() -> TempDir {
    let directory = tempfile::tempdir().unwrap();
    let mut creator = Replica::open(directory.path(), THREAD, "author").unwrap();
    for (path, text) in [(PATH, ""), ("key.txt", SECRET)] {
        creator
            .write(|transaction| transaction.create_file(path, text, FileMode::Regular))
            .unwrap();
    }
    let store = creator.get_store();
    let options = Options {
        memory_budget_bytes: 1 << 16,
        ..Options::default()
    };
    let mut writers = [(); 3]
        .map(|()| Replica::with_options(store.clone(), "author", Options::default()).unwrap());
    writers.iter_mut().for_each(Replica::defer_flushes);
    for index in 0..SAVE_COUNT {
        let text = (index % 10).to_string();
        let splices = [(index / 2, 0, text.as_str())];
        writers[index as usize % 3]
            .write(|transaction| transaction.edit_file(PATH, &splices, Unit::Scalar))
            .unwrap();
    }
    let mut replica = Replica::with_options(store.clone(), "author", options).unwrap();
    replica.save_loaded_snapshots().unwrap();
    assert!(store.read_snapshot("index").unwrap().len() > 2);
    directory
}

fn read_provenance(replica: &mut RpcProcess) -> (String, Value, Value) {
    let blame = replica.request("blame_file", json!({"path": PATH}));
    (replica.read_text(), blame, replica.get_state_hash())
}

#[test]
fn a_running_replica_is_unaffected_by_changes_to_its_checkpoint() {
    let original = create_paged_store();
    for change in ["overwrite", "truncate", "remove", "replace", "redact"] {
        let directory = copy_store(original.path());
        let path = directory.path().join("snapshots/index");
        let mut replica = start_replica(directory.path(), None);
        replica.request("read_file", json!({"path": "key.txt"}));

        let altered = Vec::from_iter(fs::read(&path).unwrap().iter().map(|byte| byte ^ 1));
        match change {
            "overwrite" => fs::write(&path, altered).unwrap(),
            "truncate" => fs::write(&path, []).unwrap(),
            "remove" => fs::remove_file(&path).unwrap(),
            "replace" => {
                let replacement = path.with_extension("new");
                fs::write(&replacement, altered).unwrap();
                fs::rename(&replacement, &path).unwrap();
            }
            _ => {
                let mut redactor = Replica::open(directory.path(), THREAD, "author").unwrap();
                let redaction = redactor.get_document().locate_text(SECRET).unwrap();
                redactor
                    .write(|transaction| transaction.redact(redaction.clone()))
                    .unwrap();
            }
        }

        replica.splice_text(100, 50, "edited");
        let actual = read_provenance(&mut replica);
        assert_eq!(actual.0.len(), SAVE_COUNT as usize - 44, "{change}");
        assert_eq!(&actual.0[100..106], "edited", "{change}");
        drop(replica);
        fs::remove_dir_all(directory.path().join("snapshots")).unwrap();
        let expected = read_provenance(&mut start_replica(directory.path(), None));
        assert!(actual == expected, "{change}");
    }
}
