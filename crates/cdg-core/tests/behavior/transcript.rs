use cdg_core::{MAIN_BRANCH, Unit, Writer};
use cdg_delta::Role;
use cdg_graph::ActorId;

use crate::Fixture;

#[test]
fn writes_without_a_cause_share_a_system_message_that_names_the_author() {
    let mut fixture = Fixture::with_text("one");
    fixture.writer.rotate_actor();
    fixture
        .write(|writes| writes.edit_file("a", &[(3, 0, " two")], Unit::Scalar))
        .unwrap();
    let head = fixture.get_head();
    let spans = fixture
        .document
        .blame_file(&head, "a", 0, None, Unit::Scalar)
        .unwrap();
    assert_eq!(spans[0].message, spans[1].message);
    let message = fixture.document.get_message(spans[0].message).unwrap();
    assert!(
        message.role == Role::System && message.text.contains("joelle"),
        "{message:?}"
    );
}

#[test]
fn listing_covers_a_version_and_lookup_covers_all_branches() {
    let mut fixture = Fixture::new();
    let prompt = fixture
        .write(|writes| writes.append_message(Role::User, "prompt", None, None))
        .unwrap();
    let reply = fixture
        .write(|writes| writes.append_message(Role::Assistant, "one", Some(prompt), None))
        .unwrap();
    fixture.create_branch("subagent");
    fixture
        .write(|writes| writes.extend_message(reply, " two"))
        .unwrap();
    assert_eq!(
        fixture
            .document
            .list_messages(&[reply], Some(prompt), Some(1))
            .unwrap()[0]
            .text,
        "one"
    );
    let chain = fixture.document.list_message_chain(reply).unwrap();
    assert_eq!(
        Vec::from_iter(chain.iter().map(|message| &message.text)),
        ["one two", "prompt"]
    );
}

#[test]
fn concurrent_messages_with_one_external_id_alias_to_the_lowest() {
    let mut first = Fixture::new();
    let mut second = Fixture {
        writer: Writer::new(ActorId(2), "sam", MAIN_BRANCH),
        ..Fixture::new()
    };
    let record_message = |fixture: &mut Fixture| {
        fixture
            .write(|writes| writes.append_message(Role::Tool, "call", None, Some("call-1")))
            .unwrap()
    };
    let (lowest, alias) = (record_message(&mut first), record_message(&mut second));
    second
        .document
        .add_chunk(first.document.get_source().list_chunks()[0].1.clone())
        .unwrap();
    assert_eq!(record_message(&mut second), lowest);
    let head = second.get_head();
    assert_eq!(second.document.list_message_ids(&head).unwrap(), [lowest]);
    assert_eq!(second.document.list_message_ids(&[alias]).unwrap(), [alias]);
    assert_eq!(second.document.get_message(alias).unwrap().message, lowest);
}
