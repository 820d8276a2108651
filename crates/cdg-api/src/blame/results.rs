//! The results of a blame. Their JSON is that of `cdg blame --json`.

use std::collections::BTreeMap;
use std::sync::Arc;

use cdg_client::Authorship;
use cdg_delta::{Certainty, Role};
use cdg_graph::{DeltaId, Frontier};
use cdg_index::{Cause, Coverage};
use serde::{Serialize, Serializer};
use serde_json::json;

use crate::messages::MessageView;

/// The committed variants come from git's history and the project index, the others from a thread.
#[derive(Serialize)]
#[serde(untagged)]
pub enum Blame {
    Character(Box<CharacterBlame>),
    File(FileBlame),
    CommittedCharacter(Box<CommittedCharacterBlame>),
    CommittedFile(CommittedFileBlame),
}

/// Why a delta was written. Only the first three fields are known if its thread is not on this disk.
#[derive(Serialize)]
pub struct CauseView {
    pub thread: Arc<str>,
    #[serde(flatten)]
    pub authorship: Authorship,
    pub certainty: Certainty,
    pub time: Option<u64>,
    pub messages: Vec<MessageView>,
    pub candidates: Vec<CandidateView>,
}

/// A call that may have made a change whose cause is unknown.
#[derive(Serialize)]
pub struct CandidateView {
    #[serde(flatten)]
    pub call: MessageView,
    /// The first message that led to `call`.
    pub prompt: Option<MessageView>,
}

#[derive(Serialize)]
pub struct CharacterBlame {
    /// The delta that inserted the character in this thread, or that shortened its line.
    pub delta: DeltaId,
    /// Whether the last change of the line only deleted text.
    pub deleted: bool,
    #[serde(flatten)]
    pub origin: CauseView,
    pub inferred: bool,
    /// The cause of `delta`, if that moved, restored or imported the character.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub moved_by: Option<CauseView>,
    pub path: String,
    pub line: usize,
    #[serde(skip)]
    pub line_text: String,
    pub column: u64,
    pub offset: u64,
    pub version: Frontier,
    pub link: String,
    /// What the project index lacked, if it was asked for text from git and knew no cause.
    #[serde(skip_serializing_if = "Option::is_none")]
    pub coverage: Option<Coverage>,
}

#[derive(Serialize)]
pub struct FileBlame {
    pub path: String,
    pub version: Frontier,
    pub lines: Vec<LineBlame>,
    #[serde(flatten)]
    pub spans: Option<FileSpans>,
    /// The cause behind each message of `lines`. Empty if there are `spans`.
    #[serde(skip)]
    pub causes: BTreeMap<DeltaId, CauseView>,
}

/// The last change of a line.
#[derive(Serialize)]
pub struct LineBlame {
    pub line: usize,
    pub offset: u64,
    pub length: u64,
    pub text: String,
    pub delta: DeltaId,
    pub deleted: bool,
    pub message: DeltaId,
    pub certainty: Certainty,
    pub thread: Arc<str>,
}

#[derive(Serialize)]
pub struct FileSpans {
    pub spans: Vec<SpanBlame>,
    /// The messages of the lines, in order of their first line.
    pub messages: Vec<MessageView>,
    /// All other messages behind `spans`.
    pub ancestors: Vec<MessageView>,
}

#[derive(Serialize)]
pub struct SpanBlame {
    pub offset: u64,
    pub length: u64,
    /// `None` for the blamed thread.
    pub thread: Option<Arc<str>>,
    pub message: DeltaId,
    pub certainty: Certainty,
}

/// A recorded edit that fits committed text.
#[derive(Serialize)]
pub struct LinkView {
    #[serde(flatten)]
    pub cause: Cause,
    pub delta: DeltaId,
    pub time: u64,
    /// The cause's message, and then its parents up to the prompt.
    pub messages: Vec<MessageView>,
    pub link: String,
}

/// Returns the outermost user message of `chain`, or else its root.
pub fn find_prompt<'a>(
    chain: impl Iterator<Item = &'a MessageView> + Clone,
) -> Option<&'a MessageView> {
    (chain
        .clone()
        .filter(|message| message.role == Role::User)
        .last())
    .or(chain.last())
}

#[derive(Serialize)]
pub struct CommittedCharacterBlame {
    /// `None` unless exactly one edit fits.
    #[serde(flatten, serialize_with = "serialize_link")]
    pub link: Option<LinkView>,
    /// Several edits that fit equally well.
    pub candidates: Vec<LinkView>,
    pub recorded: bool,
    pub deleted: bool,
    pub inferred: bool,
    pub path: String,
    pub line: usize,
    #[serde(skip)]
    pub line_text: String,
    pub column: u64,
    pub offset: u64,
    pub commit: Option<String>,
    pub coverage: Coverage,
}

fn serialize_link<S: Serializer>(
    link: &Option<LinkView>,
    serializer: S,
) -> Result<S::Ok, S::Error> {
    match link {
        Some(link) => link.serialize(serializer),
        None => json!({"delta": null, "thread": null, "author": null, "certainty": Certainty::Unknown, "messages": []}).serialize(serializer),
    }
}

#[derive(Serialize)]
pub struct CommittedFileBlame {
    pub path: String,
    pub lines: Vec<CommittedLineBlame>,
    pub spans: Vec<CommittedSpanBlame>,
    /// Every message behind `spans` and `lines`, with its parents.
    pub messages: Vec<MessageView>,
    /// Always empty, because `messages` has them.
    pub ancestors: Vec<MessageView>,
    pub coverage: Coverage,
    /// The prompt behind each cause's thread and message.
    #[serde(skip)]
    pub prompts: BTreeMap<(Arc<str>, DeltaId), MessageView>,
}

#[derive(Serialize)]
pub struct CommittedLineBlame {
    #[serde(flatten, serialize_with = "serialize_causes")]
    pub causes: Vec<Cause>,
    pub deleted: bool,
    pub line: usize,
    pub text: String,
    pub commit: Option<String>,
}

#[derive(Serialize)]
pub struct CommittedSpanBlame {
    #[serde(flatten, serialize_with = "serialize_causes")]
    pub causes: Vec<Cause>,
    pub offset: usize,
    pub length: usize,
}

/// `causes` is empty for text that was not recorded. With several, all fit equally well.
fn serialize_causes<S: Serializer>(causes: &[Cause], serializer: S) -> Result<S::Ok, S::Error> {
    match causes {
        [cause] => cause.serialize(serializer),
        _ => json!({"message": null, "certainty": Certainty::Unknown, "candidates": causes})
            .serialize(serializer),
    }
}
