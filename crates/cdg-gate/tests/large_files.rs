//! Inputs on which a quadratic rule would run for hours. `--nocapture` prints the times.

use std::time::Instant;

use cdg_gate::{Protection, Provenance, Segment, partition_hunks};

/// Builds a file of `item_count` items, of which a received change has replaced every tenth, and
/// saves the older text. Each rule runs, because the hold, the baseline and the restart are set too.
fn check_stale_save(name: &str, item_count: usize, format_item: fn(usize, &str) -> String) {
    let (mut segments, mut base, mut saved) = (Vec::new(), String::new(), String::new());
    for index in 0..item_count {
        let (mut old, new) = (
            Segment::from_local_text(format_item(index, "old")),
            format_item(index, "new"),
        );
        saved += &old.text;
        if index % 10 == 0 {
            base += &new;
            old.deletion = Some(Provenance::Received);
            segments.push(Segment {
                insertion: Provenance::Received,
                ..Segment::from_local_text(new)
            });
        } else {
            base += &old.text;
        }
        segments.push(old);
    }
    let held_text = base[..base.len() / 2].to_owned();
    let protection = Protection {
        segments: &segments,
        earlier_histories: &[],
        held_text: Some(&held_text),
        baselines: &[&held_text],
        is_written_in_place: false,
        is_after_restart: true,
    };
    let start_time = Instant::now();
    let partition = partition_hunks(&saved, &protection, &[]);
    println!(
        "{name}: {} bytes in {:?}",
        saved.len(),
        start_time.elapsed()
    );
    assert!(partition.published_text == base, "{name}");
}

#[test]
fn a_stale_save_of_a_large_file_publishes_nothing() {
    for item_count in [30_000, 300_000] {
        check_stale_save("lines", item_count, |index, word| {
            format!("key_{index} = {word}\n")
        });
        check_stale_save("one line", item_count, |index, word| {
            format!("\"key_{index}\":{word},")
        });
        check_stale_save("indentation", item_count, |index, word| {
            format!(
                "{}key_{index} = 1\n",
                if word == "old" { " " } else { "\t" }
            )
        });
        check_stale_save("periodic lines", item_count, |_, word| {
            "0,0,0,0\n".repeat(if word == "old" { 2 } else { 1 })
        });
    }
}
