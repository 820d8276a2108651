//! A slow write that keeps losing races still ends.

use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use cdg_client::Replica;

use super::*;

/// Longer than a lease lasts without a renewal.
const BUILD_DURATION: Duration = Duration::from_secs(2);
const MAX_ATTEMPT_COUNT: usize = 10;

#[test]
fn a_slow_merge_ends_while_another_writer_edits_its_target() {
    let directory = tempfile::tempdir().unwrap();
    let open_replica = || Replica::open(directory.path(), THREAD, "joelle").unwrap();
    let create_file = |replica: &mut Replica, path: &str| {
        replica
            .write(|transaction| transaction.create_file(path, "text", Default::default()))
            .unwrap();
    };
    let mut merger = open_replica();
    merger.create_branch("feature", None, None).unwrap();
    create_file(&mut merger, "feature.txt");
    merger.switch_branch("main").unwrap();
    let (is_editing, mut attempt_count) = (AtomicBool::new(true), 0);
    std::thread::scope(|scope| {
        scope.spawn(|| {
            let mut editor = open_replica();
            for index in (0..).take_while(|_| is_editing.load(Ordering::SeqCst)) {
                create_file(&mut editor, &format!("{index}.txt"));
                std::thread::sleep(Duration::from_millis(50));
            }
        });
        let result = merger.write(|transaction| {
            attempt_count += 1;
            is_editing.store(attempt_count < MAX_ATTEMPT_COUNT, Ordering::SeqCst);
            std::thread::sleep(BUILD_DURATION);
            transaction.merge_branch("feature")
        });
        is_editing.store(false, Ordering::SeqCst);
        result.unwrap();
    });
    assert!(attempt_count < MAX_ATTEMPT_COUNT);
}
