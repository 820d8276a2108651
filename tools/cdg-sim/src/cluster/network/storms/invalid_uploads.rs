//! Invalid chunks among the uploads that a busy host lets its followers validate.

use super::*;

const STORM: Storm = Storm {
    replica_count: 32,
    keystroke_count: 10_000,
    transcript_bytes: 300_000,
    encoding_ms: 0,
    ready_edit_bytes: 0,
    link_bytes_per_second: 400_000_000,
    store_bytes_per_second: u64::MAX,
    ends_with_uploads: false,
};
const DURATION: Duration = Duration::from_secs(2);

fn has_invalid_backlog(actor: u64) -> bool {
    actor.is_multiple_of(4)
}

/// Returns a backlog with valid checksums, whose last run declares one splice more than its body has.
fn create_invalid_backlog(actor: u64, random: &mut StdRng) -> MemoryStore {
    let transcript = Alphanumeric.sample_string(random, STORM.transcript_bytes / 3 * 4);
    let mut splices = SpliceWriter::default();
    for offset in 1..STORM.keystroke_count {
        splices.push(offset - 1, 0, "a");
    }
    let typing = Operation::Splices {
        file: FileId::Imported([7; 16]),
        count: STORM.keystroke_count,
    };
    let runs = [
        create_message(actor, 0, &transcript),
        create_run(actor, 1, typing, splices.finish()),
    ];
    let mut store = MemoryStore::default();
    store.save_chunk(Chunk::encode(&runs)).unwrap();
    store
}

#[test]
fn busy_host_refuses_invalid_uploads_and_accepts_the_others() {
    let mut cluster = start_cluster(0, |config| config.host.local_validation_count = 0);
    cluster.environment.network.bandwidth =
        Some(Bandwidth::new(STORM.link_bytes_per_second, ONE_WAY_DELAY));
    let actors = 1..=STORM.replica_count;
    let mut replicas = Vec::from_iter(actors.clone().map(|actor| {
        let store = match has_invalid_backlog(actor) {
            true => create_invalid_backlog(actor, cluster.get_random()),
            false => create_backlog(STORM, actor, cluster.get_random()),
        };
        Replica::start(&mut cluster, STORM_THREAD, store, 0)
    }));
    let (origin, mut sockets) = (
        cluster.get_time(),
        BTreeMap::<ConnectionId, (usize, SocketId)>::new(),
    );
    for time in (1..)
        .map(|step| STEP * step)
        .take_while(|&time| time < DURATION)
    {
        let now_ms = time.as_millis() as u64;
        while let Some(notification) = cluster.poll_notification(origin + time) {
            if let Notification::Socket { connection, event } = notification {
                let (index, socket) = sockets[&connection];
                replicas[index].handle_event(now_ms, socket, event);
            }
        }
        for (index, replica) in replicas.iter_mut().enumerate() {
            let opened = replica.advance(&mut cluster, now_ms).into_iter();
            sockets.extend(opened.map(|(connection, socket)| (connection, (index, socket))));
        }
        let environment = &mut cluster.environment;
        (environment.network.bandwidth.as_mut().unwrap()).advance(&mut environment.scheduler);
    }

    let backlog_count = u64::from(STORM.keystroke_count + 1);
    let valid_count = actors.clone().filter(|&actor| !has_invalid_backlog(actor));
    let valid_count = valid_count.count() as u64;
    for (actor, replica) in actors.zip(&replicas) {
        let (store, error) = (&replica.store, &replica.client.get_status().last_error);
        if has_invalid_backlog(actor) {
            assert_eq!(store.get_unacknowledged_count(), backlog_count, "{actor}");
            let message = error.as_ref().map(SyncError::to_string);
            assert!(
                message.is_some_and(|message| message.contains("run body does not match")),
                "{actor}: {error:?}"
            );
        } else {
            assert_eq!(store.get_unacknowledged_count(), 0, "{actor}: {error:?}");
            assert_eq!(store.get_delta_count(), valid_count * backlog_count);
        }
    }
    let metrics = cluster.list_metrics();
    let remote_count: u64 = (metrics.iter().map(|node| node.host.remote_validation_count)).sum();
    assert!(
        (valid_count / 2..=valid_count).contains(&remote_count),
        "followers confirmed {remote_count} of {valid_count} valid uploads"
    );
}
