//! Times document operations at one size and at ten times that size, to expose superlinear costs.
//!
//! `cargo run --release -p cdg-core --example scaling [CASE]`

use std::time::Instant;

use bytes::Bytes;
use cdg_core::{Document, MAIN_BRANCH, MemorySource, Options, Result, Transaction, Unit, Writer};
use cdg_delta::{FileMode, ManifestEntry, Role};
use cdg_graph::{ActorId, DeltaId, Frontier};

struct Session {
    document: Document<MemorySource>,
    writer: Writer,
    phase_start: Instant,
    phase_times_ms: Vec<(&'static str, f64)>,
}

impl Session {
    fn get_head(&mut self) -> Result<Frontier> {
        self.document.get_head(self.writer.get_branch())
    }

    fn write<T>(
        &mut self,
        version: Option<&[DeltaId]>,
        build: impl FnOnce(&mut Transaction<'_, MemorySource>) -> Result<T>,
    ) -> Result<T> {
        let mut transaction = self
            .document
            .begin_transaction(&mut self.writer, version, 0)?;
        let value = build(&mut transaction)?;
        let commit = transaction.finish();
        self.document.add_commit(&commit).map(|_| value)
    }

    fn create_file(&mut self, path: &str, text: &str) -> Result<Frontier> {
        self.write(None, |writes| {
            writes.create_file(path, text, FileMode::Regular)
        })?;
        self.get_head()
    }

    fn edit_file(&mut self, version: Option<&[DeltaId]>, splice: (u64, u64, &str)) -> Result<u64> {
        self.write(version, |writes| {
            writes.edit_file("a", &[splice], Unit::Scalar)
        })
    }

    fn end_phase(&mut self, name: &'static str) {
        let start = std::mem::replace(&mut self.phase_start, Instant::now());
        self.phase_times_ms
            .push((name, start.elapsed().as_secs_f64() * 1e3));
    }
}

fn create_and_rename_files(session: &mut Session, count: u64) -> Result<()> {
    for index in 0..count {
        session.create_file(&format!("old/{index}"), "text")?;
    }
    (0..count).try_for_each(|index| {
        session.write(None, |writes| {
            writes.rename_file(&format!("old/{index}"), &format!("new/{index}"))
        })
    })
}

fn rename_one_file(session: &mut Session, count: u64) -> Result<()> {
    session.create_file("0", "text")?;
    (0..count).try_for_each(|index| {
        session.write(None, |writes| {
            writes.rename_file(&index.to_string(), &(index + 1).to_string())
        })
    })
}

fn recreate_one_path(session: &mut Session, count: u64) -> Result<()> {
    (0..count).try_for_each(|_| {
        session
            .create_file("a", "text")
            .and(session.write(None, |writes| writes.remove_file("a")))
    })
}

fn collide_with_directories(session: &mut Session, count: u64) -> Result<()> {
    ["", "/file"].iter().try_for_each(|suffix| {
        session.write(Some(&[]), |writes| {
            (0..count).try_for_each(|index| {
                writes.create_file(&format!("{index}{suffix}"), "", FileMode::Regular)
            })
        })
    })
}

fn import_tree(session: &mut Session, count: u64) -> Result<()> {
    let blob = session
        .document
        .get_source_mut()
        .add_blob(Bytes::from("text"));
    let create_entry = |index| ManifestEntry {
        path: format!("src/{}/{index}.rs", index / 50).into(),
        mode: FileMode::Regular,
        blob,
        scalar_count: Some(4),
    };
    session.write(None, |writes| {
        writes.import_tree("commit", (0..count).map(create_entry).collect())
    })
}

fn stream_transcript(session: &mut Session, line_count: u64) -> Result<()> {
    let line = "x".repeat(1000);
    for _ in 0..line_count / 100 {
        let message = session.write(None, |writes| {
            writes.append_message(Role::Assistant, "", None, None)
        })?;
        (0..100).try_for_each(|_| {
            session.write(None, |writes| writes.extend_message(message, &line))
        })?;
    }
    Ok(())
}

fn rotate_actors(session: &mut Session, count: u64) -> Result<()> {
    session.create_file("a", "")?;
    for index in 0..count {
        session.writer.rotate_actor();
        session.edit_file(None, (index, 0, "x"))?;
    }
    Ok(())
}

fn rewrite_concurrently(session: &mut Session, tip_count: u64) -> Result<()> {
    let text = "x".repeat(1000);
    let base = session.create_file("a", &text)?;
    (0..tip_count).try_for_each(|_| session.edit_file(Some(&base), (0, 1000, &text)).map(drop))
}

fn comment_while_editing(session: &mut Session, count: u64) -> Result<()> {
    session.create_file("a", "")?;
    for index in 0..count {
        session.edit_file(None, (index * 7919 % (index + 1), 0, "xy"))?;
        session.write(None, |writes| {
            writes.add_comment("a", index, 2, "note", Unit::Scalar)
        })?;
    }
    Ok(())
}

/// The sides insert at opposite ends of the file, because edits of one line would conflict.
fn merge_forks(session: &mut Session, count: u64) -> Result<()> {
    session.create_file("a", "text\n")?;
    let mut length = "text\n".len() as u64;
    for index in 0..count {
        let (branch, base) = (index.to_string(), session.get_head()?);
        session.writer.set_branch(&branch);
        let commit = session
            .document
            .begin_fork(&mut session.writer, &base, None, 0)?
            .finish();
        session.document.add_commit(&commit)?;
        let (fork_line, main_line) = (format!("fork {index}\n"), format!("main {index}\n"));
        session.edit_file(None, (0, 0, &fork_line))?;
        let source = session.get_head()?;
        session.writer.set_branch(MAIN_BRANCH);
        session.edit_file(None, (length, 0, &main_line))?;
        length += (fork_line.len() + main_line.len()) as u64;
        let target = session.get_head()?;
        assert_eq!(
            session
                .document
                .list_merge_conflicts(&target, &source, Some(100), Unit::Scalar)?,
            []
        );
        session.write(None, |writes| writes.merge_branch(&branch))?;
    }
    Ok(())
}

type Workload = fn(&mut Session, u64) -> Result<()>;

/// Each case with its larger size.
const CASES: [(&str, u64, Workload); 10] = [
    ("files", 20_000, create_and_rename_files),
    ("renames", 20_000, rename_one_file),
    ("recreations", 20_000, recreate_one_path),
    ("collisions", 10_000, collide_with_directories),
    ("import", 100_000, import_tree),
    ("transcript", 100_000, stream_transcript),
    ("actors", 30_000, rotate_actors),
    ("tips", 3000, rewrite_concurrently),
    ("comments", 20_000, comment_while_editing),
    ("merges", 10_000, merge_forks),
];

/// Writes with `workload`, reopens the document, and returns the time of each phase.
fn measure_phases(workload: Workload, size: u64) -> Result<Vec<(&'static str, f64)>> {
    let options = Options {
        is_parallel: false,
        ..Options::default()
    };
    let mut session = Session {
        document: Document::new(MemorySource::default(), options),
        writer: Writer::new(ActorId(1), "author", MAIN_BRANCH),
        phase_start: Instant::now(),
        phase_times_ms: Vec::new(),
    };
    workload(&mut session, size)?;
    session.end_phase("write");
    let mut document = Document::open(session.document.get_source().clone(), options)?;
    let head = document.get_head(MAIN_BRANCH)?;
    document.find_file(&head, "a")?;
    session.end_phase("open");
    let hash = document.compute_state_hash(&head)?;
    session.end_phase("hash");
    document.list_conflicts(&head, None, None, Unit::Scalar)?;
    session.end_phase("conflicts");
    assert_eq!(session.document.compute_state_hash(&head)?, hash);
    Ok(session.phase_times_ms)
}

fn main() -> Result<()> {
    let selected_case = std::env::args().nth(1);
    for (name, size, workload) in CASES {
        if selected_case
            .as_ref()
            .is_none_or(|selected| selected == name)
        {
            print!("{name:12} {size:>7}");
            for ((phase, small_ms), (_, large_ms)) in measure_phases(workload, size / 10)?
                .into_iter()
                .zip(measure_phases(workload, size)?)
            {
                print!(" | {phase} {small_ms:5.1} -> {large_ms:6.1} ms");
            }
            println!();
        }
    }
    Ok(())
}
