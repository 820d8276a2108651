//! A delta of format 4 reaches no cluster and no client of version 3, and nothing saved is lost.

use cdg_delta::{FileId, Operation, Revival, Run, RunBody};
use cdg_sync::SyncError;
use cdg_wire::{Refusal, ServerFrame, Version};

use crate::erasure::write_redaction;
use crate::harness::{WRITER_TOKEN, World};
use crate::validation::upload_runs;
use crate::writer::Writer;

fn write_revival(writer: &mut Writer) -> Run {
    let operation = Operation::Revive {
        file: FileId::Imported([7; 16]),
        revival: Revival {
            offset: 0,
            skip_count: 0,
            length: 1,
        },
    };
    writer.write_run(operation, RunBody::default())
}

fn set_cluster_version(world: &mut World, version: Version) {
    for node in &mut world.nodes {
        node.host.set_cluster_version(version);
    }
}

#[track_caller]
fn assert_refusal(error: Option<SyncError>, expected_text: &str) {
    assert!(
        matches!(&error, Some(SyncError::Invalid(cause)) if cause.to_string().contains(expected_text)),
        "{error:?}"
    );
}

#[test]
fn host_of_version_3_refuses_format_4() {
    let (mut world, mut writer) = (World::new(), Writer::new(1));
    set_cluster_version(&mut world, Version::V3);
    let runs = vec![writer.write_message("one"), write_revival(&mut writer)];
    let reply = upload_runs(&mut world, WRITER_TOKEN, runs);
    assert!(
        matches!(&reply, Some(ServerFrame::Refused(Refusal::Invalid(message))) if message.contains("cdg cluster upgrade --finish")),
        "{reply:?}"
    );
    assert_eq!(world.list_host_runs(), []);
}

#[test]
fn client_withholds_format_4_and_still_downloads_and_redacts() {
    let (mut world, mut writer) = (World::new(), Writer::new(1));
    set_cluster_version(&mut world, Version::V3);
    let [laptop, teammate] = [(); 2].map(|()| world.add_replica());
    let (first, other) = (
        writer.write_message("a secret"),
        Writer::new(2).write_message("other"),
    );
    world.save_run(teammate, other.clone());
    world.sync_replica(teammate).unwrap();
    world.save_run(laptop, first.clone());
    world.save_run(laptop, write_revival(&mut writer));
    world.save_run(laptop, writer.write_message("later"));
    let step = "cdg cluster upgrade --finish";
    assert_refusal(world.sync_replica(laptop).err(), step);
    assert_eq!(world.list_host_runs(), [first.clone(), other.clone()]);
    assert!(world.list_replica_runs(laptop).contains(&other));

    let redaction = write_redaction(&mut writer, first.header.id, 2, 6);
    world.save_run(laptop, redaction.clone());
    assert_refusal(world.sync_replica(laptop).err(), step);
    assert!(world.list_host_runs().contains(&redaction));
    assert_eq!(world.replicas[laptop].store.get_unacknowledged_count(), 2);

    world.set_live(laptop, true);
    world.advance_time(100);
    assert_refusal(world.replicas[laptop].client.get_status().last_error, step);
    set_cluster_version(&mut world, Version::V4);
    world.wait_until(|world| world.replicas[laptop].store.get_unacknowledged_count() == 0);
    assert_eq!(world.replicas[laptop].client.get_status().last_error, None);
    world.assert_convergence();
}

#[test]
fn thread_refuses_an_older_client_from_its_first_delta_of_format_4() {
    for mut world in [World::new(), World::new_tiny()] {
        let [current, outdated] = [(); 2].map(|()| world.add_replica());
        world.replicas[outdated].version = Version::V3;
        let (mut writer, mut outdated_writer) = (Writer::new(1), Writer::new(2));
        world.save_run(outdated, outdated_writer.write_message("accepted"));
        world.save_run(current, writer.write_message("one"));
        for replica in [current, outdated] {
            world.sync_replica(replica).unwrap();
        }
        world.set_live(outdated, true);
        world.advance_time(100);

        world.save_run(current, write_revival(&mut writer));
        world.sync_replica(current).unwrap();
        let step = "upgrade cdg on this client";
        assert_refusal(
            world.replicas[outdated].client.get_status().last_error,
            step,
        );
        world.set_live(outdated, false);
        world.save_run(outdated, outdated_writer.write_message("kept"));
        for leader in [0, 1] {
            world.elect_leader(leader);
            assert_refusal(world.sync_replica(outdated).err(), step);
        }
        assert_eq!(world.replicas[outdated].store.get_delta_count(), 3);

        world.replicas[outdated].version = Version::V4;
        world.assert_convergence();
        assert_eq!(world.list_host_runs().len(), 4);
    }
}
