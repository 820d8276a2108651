use cdg_core::{Document, Error, MAIN_BRANCH, MemorySource, Options, Unit, Writer};
use cdg_delta::{Certainty, Chunk, GitRecord, Role};
use cdg_graph::{ActorId, DeltaId};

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

fn list_texts(fixture: &mut Fixture, since: &[DeltaId]) -> Vec<String> {
    let head = fixture.get_head();
    let messages = fixture
        .document
        .list_messages_since(&head, since, None, None)
        .unwrap();
    messages.into_iter().map(|message| message.text).collect()
}

fn append_message(fixture: &mut Fixture, text: &str, parent: Option<DeltaId>) -> DeltaId {
    fixture
        .write(|writes| writes.append_message(Role::User, text, parent, None))
        .unwrap()
}

#[test]
fn a_listing_hides_a_message_that_another_with_its_external_id_starts_with() {
    let mut fixture = Fixture::new();
    let ids = [(1, "ab"), (2, "abc"), (3, "abc"), (4, "x")].map(|(actor, text)| {
        fixture.writer = Writer::new(ActorId(actor), "sam", MAIN_BRANCH);
        fixture
            .write_at(&[], |writes| {
                writes.create_message(Role::Tool, text, None, Some("call"))
            })
            .unwrap()
    });
    let head = fixture.get_head();
    let document = &mut fixture.document;
    let listed = document.list_messages(&head, None, Some(2)).unwrap();
    assert_eq!(
        Vec::from_iter(listed.iter().map(|message| message.message)),
        [ids[1], ids[3]]
    );
    assert_eq!(document.get_message(ids[0]).unwrap().text, "ab");
    assert_eq!(
        document.find_message_by_external_id("call", None).unwrap(),
        Some(ids[0])
    );
    assert_eq!(
        document
            .find_message_by_external_id("call", Some(&ids[2..]))
            .unwrap(),
        Some(ids[2])
    );
    assert_eq!(
        document
            .find_message_by_external_id("call", Some(&[]))
            .unwrap(),
        None
    );
}

#[test]
fn since_lists_created_and_extended_messages() {
    let mut fixture = Fixture::new();
    let ids = ["a", "b", "c"].map(|text| append_message(&mut fixture, text, None));
    for message in [ids[2], ids[0]] {
        fixture
            .write(|writes| writes.extend_message(message, "+"))
            .unwrap();
    }
    let last = append_message(&mut fixture, "d", None);
    assert_eq!(list_texts(&mut fixture, &[ids[2]]), ["a+", "c+", "d"]);
    assert_eq!(list_texts(&mut fixture, &[last]), [""; 0]);
    let recent = fixture
        .document
        .list_recent_message_ids(&[last], Some(last), 2);
    assert_eq!(recent.unwrap(), [ids[2], ids[1]]);
}

#[test]
fn late_parents_never_form_a_cycle() {
    let mut fixture = Fixture::new();
    let call = append_message(&mut fixture, "call", None);
    let prompt = append_message(&mut fixture, "prompt", None);
    let result = append_message(&mut fixture, "result", Some(call));
    let mut set_parent = |message, parent| {
        fixture
            .write(|writes| writes.set_message_parent(message, parent, Certainty::Exact))
            .unwrap();
        let chain = fixture.document.list_message_chain(result).unwrap();
        Vec::from_iter(chain.into_iter().map(|message| message.message))
    };
    assert_eq!(set_parent(call, prompt), [result, call, prompt]);
    assert_eq!(set_parent(prompt, result), [result, call]);
    let earlier = fixture
        .document
        .list_messages(&[result], None, Some(1))
        .unwrap();
    assert_eq!(earlier[0].parent, None);
}

#[test]
fn a_git_record_can_be_its_own_cause_and_that_of_splices() {
    let mut fixture = Fixture::with_text("");
    let record = fixture.write(|writes| {
        let record = GitRecord {
            commit: "c".into(),
            previous_commit: None,
            git_branch: None,
        };
        let record = writes.add_git_record(record, None)?;
        writes.set_cause(Some(record), false)?;
        writes
            .edit_file("a", &[(0, 0, "x")], Unit::Scalar)
            .map(|_| record)
    });
    let (record, head) = (record.unwrap(), fixture.get_head());
    let document = &mut fixture.document;
    assert_eq!(
        document
            .blame_file(&head, "a", 0, None, Unit::Scalar)
            .unwrap()[0]
            .message,
        record
    );
    assert_eq!(document.get_message(record).unwrap().role, Role::System);
    assert_eq!(document.list_git_records(&head).unwrap()[0].0, record);
    assert!(!document.list_message_ids(&head).unwrap().contains(&record));
}

#[test]
fn files_need_no_transcript() {
    let (mut source, text) = (Fixture::with_text("one"), "long prompt ".repeat(200));
    let prompt = source.write(|writes| {
        let prompt = writes.append_message(Role::User, &text, None, Some("prompt"))?;
        writes.set_cause(Some(prompt), false)?;
        writes.edit_file("a", &[(3, 0, " two")], Unit::Scalar)?;
        writes
            .add_comment("a", 0, 1, "comment", Unit::Scalar)
            .map(|_| prompt)
    });
    let (prompt, head) = (prompt.unwrap(), source.get_head());
    let chunks: Vec<Chunk> = source.document.get_source().list_chunks().to_vec();
    let mut fixture = Fixture {
        document: Document::new(MemorySource::default(), Options::default()),
        writer: Writer::new(ActorId(2), "sam", MAIN_BRANCH),
    };
    let document = &mut fixture.document;
    for chunk in &chunks {
        document.add_chunk(chunk.split_transcript().0).unwrap();
    }
    assert_eq!(
        document.compute_file_hash(&head).unwrap(),
        source.document.compute_file_hash(&head).unwrap()
    );
    assert_eq!(
        document.trace_character(&head, "a", 4).unwrap().message,
        prompt
    );
    assert!(
        matches!(document.get_message(prompt), Err(Error::MissingTranscript(id)) if id == prompt)
    );
    assert!(
        matches!(document.compute_state_hash(&head), Err(Error::MissingTranscript(id)) if id == prompt)
    );
    assert_eq!(
        document
            .find_message_by_external_id("prompt", None)
            .unwrap(),
        None
    );
    fixture.edit_head((0, 0, "zero "));
    assert_eq!(fixture.read_text("a"), "zero one two");

    let document = &mut fixture.document;
    document
        .get_source_mut()
        .replace_chunk(1, chunks[1].clone());
    assert_eq!(document.get_message(prompt).unwrap().text, text);
    assert_eq!(
        document
            .find_message_by_external_id("prompt", None)
            .unwrap(),
        Some(prompt)
    );
}
