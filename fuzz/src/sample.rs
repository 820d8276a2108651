//! A small history with concurrent edits and every operation kind.

use cdg_core::{Commit, Document, MAIN_BRANCH, MemorySource, Result, Unit, Writer};
use cdg_delta::{FileMode, ManifestEntry, Role};
use cdg_graph::ActorId;

pub fn create_sample() -> Commit {
    write_history().expect("the sample's writes are valid")
}

fn write_history() -> Result<Commit> {
    let mut document = Document::<MemorySource>::default();
    let content = "imported";
    let blob = document.get_source_mut().add_blob(content.into());
    let mut writer = Writer::new(ActorId(1), "a", MAIN_BRANCH);
    let mut transaction = document.begin_transaction(&mut writer, None, 0)?;
    let prompt = transaction.append_message(Role::User, "prompt", None, Some("x"))?;
    transaction.set_cause(Some(prompt), false)?;
    let entry = ManifestEntry {
        path: "d/i".into(),
        mode: FileMode::Regular,
        blob,
        scalar_count: Some(content.len() as u32),
    };
    transaction.create_file("a", "héllo wörld", FileMode::Regular)?;
    transaction.create_binary_file("b", vec![0xff].into(), FileMode::Regular)?;
    transaction.import_tree("commit", vec![entry])?;
    let mut sample = transaction.finish();
    document.add_commit(&sample)?;
    sample.blobs.push((blob, content.into()));
    let mut save_commit = |document: &mut Document<MemorySource>, commit: Commit| {
        sample.runs.extend(commit.runs.iter().cloned());
        sample.blobs.extend(commit.blobs.iter().cloned());
        document.add_commit(&commit)
    };

    let base = document.get_head(MAIN_BRANCH)?;
    for (actor, branch) in [(2, "f"), (3, "g")] {
        let mut writer = Writer::new(ActorId(actor), "b", branch);
        let mut transaction = document.begin_fork(&mut writer, &base, Some(prompt), 0)?;
        let reply = transaction.append_message(Role::Tool, "edit", Some(prompt), Some(branch))?;
        transaction.set_cause(Some(reply), false)?;
        transaction.extend_message(reply, "more")?;
        transaction.edit_file(
            "a",
            &[(actor, 3, "xy"), (4, 0, "z"), (4, 1, "")],
            Unit::Scalar,
        )?;
        transaction.edit_file("d/i", &[(1, actor, branch)], Unit::Scalar)?;
        transaction.add_comment("a", 1, 4, "note", Unit::Scalar)?;
        transaction.rename_file("d/i", branch)?;
        transaction.set_mode("a", FileMode::Executable)?;
        match actor {
            2 => transaction.set_blob("b", Some(vec![0xfe].into()))?,
            _ => transaction.remove_file("b")?,
        }
        let commit = transaction.finish();
        save_commit(&mut document, commit)?;
    }

    for branch in ["f", "g"] {
        let mut transaction = document.begin_transaction(&mut writer, None, 0)?;
        transaction.merge_branch(branch)?;
        let commit = transaction.finish();
        save_commit(&mut document, commit)?;
    }

    let redaction = document.locate_text("wö")?;
    let mut transaction = document.begin_transaction(&mut writer, None, 0)?;
    transaction.set_cause(Some(prompt), false)?;
    transaction.edit_file("a", &[(0, 1, "!")], Unit::Scalar)?;
    transaction.resolve_conflicts("b")?;
    transaction.redact(redaction)?;
    let commit = transaction.finish();
    save_commit(&mut document, commit)?;
    Ok(sample)
}
