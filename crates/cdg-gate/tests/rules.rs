//! One table of saves for each rule of the gate.
//!
//! A base is written with markup: `«+text»` is a received insertion, `«-text»` a received deletion of
//! local text, `«~text»` received text that this directory deleted, and `«#text»` received text that
//! a received change deleted.

use cdg_diff::diff_text;
use cdg_gate::HoldReason::*;
use cdg_gate::{
    FileChange, FileProtection, HoldReason, Proof, Protection, Provenance, Segment,
    decide_file_change, partition_hunks,
};

fn parse_segments(markup: &str) -> Vec<Segment> {
    use Provenance::{Local, Received};
    let parse_part = |(index, part): (usize, &str)| {
        if index % 2 == 0 {
            return Segment::from_local_text(part);
        }
        let (insertion, deletion) = match &part[..1] {
            "+" => (Received, None),
            "-" => (Local, Some(Received)),
            "~" => (Received, Some(Local)),
            "#" => (Received, Some(Received)),
            marker => panic!("unknown marker {marker:?} in {markup:?}"),
        };
        Segment {
            text: part[1..].to_owned(),
            insertion,
            deletion,
        }
    };
    markup
        .split(['«', '»'])
        .enumerate()
        .map(parse_part)
        .collect()
}

#[derive(Default)]
struct Context<'a> {
    held_text: Option<&'a str>,
    baselines: &'a [&'a str],
    is_after_restart: bool,
    proofs: &'a [Proof],
}

/// The base, the saved text, and for a hold the published text and the reason.
type Case<'a> = (&'a str, &'a str, Option<(&'a str, HoldReason)>);

#[track_caller]
fn check_cases(context: &Context, cases: &[Case]) {
    for &(markup, saved, expected) in cases {
        let protection = Protection {
            segments: &parse_segments(markup),
            earlier_histories: &[],
            held_text: context.held_text,
            baselines: context.baselines,
            is_written_in_place: false,
            is_after_restart: context.is_after_restart,
        };
        let partition = partition_hunks(saved, &protection, context.proofs);
        assert_eq!(
            (&*partition.published_text, partition.find_hold_reason()),
            expected.map_or((saved, None), |(text, reason)| (text, Some(reason))),
            "{markup:?} saved as {saved:?}"
        );
    }
}

#[test]
fn deleting_received_text_is_held() {
    let held = |text| Some((text, DeletesReceivedText));
    check_cases(
        &Context::default(),
        &[
            ("a\n«+b\n»c\n", "a\nc\n", held("a\nb\nc\n")),
            ("a\n«+b\n»c\n", "a\nc\nd\n", held("a\nb\nc\nd\n")),
            ("if «+!»x\n", "if x\n", held("if !x\n")),
            ("x = «-1»«+2»\n", "x = 1\n", held("x = 2\n")),
            ("count«+s»\r\n", "count\r\n", held("counts\r\n")),
            ("é\n«+😀»", "", held("é\n😀")),
        ],
    );
}

#[test]
fn edits_beside_received_changes_are_published() {
    check_cases(
        &Context::default(),
        &[
            ("a\n«+b\n»c\n", "a\nb\nnew\nc\n", None),
            ("a\n«+b\n»c\n", "b\n", None),
            ("a\n«+b\n»c\n", "a\nb = own\nc\n", None),
            ("a\n«+b\n»c\n", "a\nown\nb\n", None),
            ("f(a, «+b»)\n", "g(x, b, y)\n", None),
            ("«+use a\n»«#use a\n»", "use a\nuse b\n", None),
            ("a\n«-b = 2\n»c\n", "a\nd = 3\nc\n", None),
            ("«+if x {\n  y\n}\n»", "if x {\n    y\n}\n", None),
            ("«+if x {\n  y\n}\n»", "if x { y }\n", None),
            ("«+a\nb\n»", "a\r\nb\r\n", None),
            ("«+f {\n}\n»g {\n}\n", "f {\n}\n", None),
            ("«+/*\nf\n»/*\ng\n", "/*\nf\n", None),
            ("/*\ng\n«+/*\nf\n»", "/*\nf\n", None),
            ("x = «-1»«~2»3\n", "x = 4\n", None),
        ],
    );
}

#[test]
fn restoring_deleted_text_is_held() {
    let held = |text| Some((text, RestoresDeletedText));
    check_cases(
        &Context::default(),
        &[
            ("a\n«-b c\n»c\nb\n", "a\nb d\nc\nb\n", held("a\nc\nb\n")),
            ("a\n«#b\n»c\n", "a\nb\nc\n", held("a\nc\n")),
            ("a\n«-b\n»c\n", "a\nc\nb = 1\n", held("a\nc\n")),
            ("a\n«-a c\n»c\n", "a\nc\na c\n", held("a\nc\n")),
            ("if «-!»x\n", "if !x\n", held("if x\n")),
            ("count«-s» = 1\n", "counts = 2\n", held("count = 1\n")),
        ],
    );
}

#[test]
fn reversing_received_whitespace_or_order_is_held() {
    let held = |text| Some((text, ReversesReceivedChange));
    check_cases(
        &Context::default(),
        &[
            ("«+  »  x\n", "  x\n", held("    x\n")),
            ("  «+  »«+  »x\n", "    x\n", held("      x\n")),
            ("«-\t»x = 1\n", "\tx = 2\n", held("x = 1\n")),
            ("a\n«+\n»\nb\n", "a\n\nb\n", held("a\n\n\nb\n")),
            ("a«+\n»\nb\n", "a\nb\n", held("a\n\nb\n")),
            ("a«+\r»\n", "a\n", held("a\r\n")),
            ("a«+ »b\n", "ab\n", held("a b\n")),
            ("«+  »  x\n", "\tx\n", None),
            ("a\n«-b\n»c\nb\n", "a\nb\nc\nb\n", held("a\nc\nb\n")),
            ("«-f()\n»f()\nf()\n", "f()\nf()\nf()\n", held("f()\nf()\n")),
            // The diff attributes the deletion to the local line.
            ("«+f()\n»f()\n", "f()\n", held("f()\nf()\n")),
            ("«+f()\n»f()\n", "f()\nown\n", held("f()\nf()\n")),
            ("a\n«+\n»b\n", "a\nown\nb\n", held("a\n\nb\n")),
        ],
    );
    for (markup, saved) in [("«-a\n»b\n«+a\n»", "a\nb\n"), ("«+b\n»a\n«-b\n»", "a\nb\n")] {
        let protection = Protection {
            segments: &parse_segments(markup),
            earlier_histories: &[],
            ..Protection::default()
        };
        let partition = partition_hunks(saved, &protection, &[]);
        assert_eq!(partition.published_text, "b\na\n", "{markup:?}");
    }
}

#[test]
fn received_text_stays_protected_after_a_move_or_a_copy() {
    let held = |text| Some((text, DeletesReceivedText));
    check_cases(
        &Context::default(),
        &[
            ("«~a b\n»a\nb\na b\n", "a\nb\n", held("a\nb\na b\n")),
            ("«~x = 1\n»a\nx = 2\n", "a\n", held("a\nx = 2\n")),
            // This directory copied the line, and a received change then deleted the original.
            ("«#b\n»a\nb\n", "a\n", held("a\nb\n")),
            ("«+b\n»a\nb\n", "b\na\n", None),
        ],
    );
}

#[test]
fn both_halves_of_a_move_are_held() {
    let held = |text| Some((text, DeletesReceivedText));
    check_cases(
        &Context::default(),
        &[
            ("«+a\n»b\nc\n", "b\nc\na\n", held("a\nb\nc\n")),
            ("«+a = 1\n»b\nc\n", "b\nc\na = 2\n", held("a = 1\nb\nc\n")),
            ("a\nb\nc\n«+d\n»", "b\nc\na\n", held("a\nb\nc\nd\n")),
        ],
    );
}

#[test]
fn a_proof_publishes_only_its_own_hunk() {
    let markup = "«+a = 1\n»b\n«+c\n»";
    let context = Context {
        proofs: &[Proof {
            old: 4..5,
            new: 4..5,
        }],
        ..Context::default()
    };
    check_cases(
        &context,
        &[
            (markup, "a = 2\nb\nc\n", None),
            (
                markup,
                "a = 2\nb\n",
                Some(("a = 2\nb\nc\n", DeletesReceivedText)),
            ),
            (
                markup,
                "x = 2\nb\nc\n",
                Some(("a = 1\nb\nc\n", DeletesReceivedText)),
            ),
            // The proof is out of range.
            (markup, "", Some(("a = 1\nb\nc\n", DeletesReceivedText))),
        ],
    );
}

#[test]
fn a_hold_delays_only_its_own_lines() {
    let (markup, held_text) = ("a\nb\nc\n«+d\n»e\n", "own\nb\nc\nd\ne\n");
    let held = |text| Some((text, ContinuesHold));
    for (saved, expected) in [
        ("own\nb\nc\ne\n", held("a\nb\nc\ne\n")),
        ("own\nnew\nb\nc\nd\ne\n", held("a\nnew\nb\nc\nd\ne\n")),
        ("new\nown\nb\nc\nd\ne\n", held("new\na\nb\nc\nd\ne\n")),
        ("own\nc\nd\ne\n", held("a\nc\nd\ne\n")),
        ("other\nb\nc\nd\ne\n", held("a\nb\nc\nd\ne\n")),
        ("a\nb\nc\nd\ne\nown\n", held("a\nb\nc\nd\ne\n")),
        ("a\nb\nc\nd\ne\n", None),
    ] {
        let context = Context {
            held_text: Some(held_text),
            proofs: &diff_text(held_text, saved),
            ..Context::default()
        };
        check_cases(&context, &[(markup, saved, expected)]);
    }
}

#[test]
fn only_deletions_are_held_after_a_restart() {
    let context = Context {
        is_after_restart: true,
        ..Context::default()
    };
    check_cases(
        &context,
        &[
            ("a\nb\n", "", Some(("a\nb\n", DeletesAfterRestart))),
            ("a\nb\n", "new\n", Some(("a\nb\n", DeletesAfterRestart))),
            ("a\nb\n", "a = 1\nb\nc\n", None),
        ],
    );
}

#[test]
fn returning_to_a_baseline_is_held() {
    let context = Context {
        baselines: &["a\nx = 0\nb\nc\n"],
        ..Context::default()
    };
    let base = "a\nx = 1\nb\nc\nown = 1\nmore\n";
    let held = |text| Some((text, ReturnsToBaseline));
    check_cases(
        &context,
        &[
            (base, "a\nx = 0\nb\nc\n", held(base)),
            (base, "a\nx = 1\nb\nc\n", held(base)),
            (base, "a\nx = 0\nnew\nb\nc\nown = 1\nmore\n", held(base)),
            (base, "a\nx = 0\nb\nc\nnew\n", held(base)),
            (
                base,
                "new\na\nx = 0\nb\nc\n",
                held("new\na\nx = 1\nb\nc\nown = 1\nmore\n"),
            ),
            (base, "a\nx = 2\nb\nc\nown = 2\nmore\n", None),
            (base, "a\nx = 1\nb\nc\nown = 1\n", None),
            (base, "a\nx = 1\nb\nc\nnew\n", held(base)),
            (base, "a\nb\nc\nown = 1\nmore\n", held(base)),
            (base, "a\nx = 1\nb\nc\nown(2)\n", None),
            (base, "a\nx = 1\nc\nown = 1\nmore\n", None),
        ],
    );
}

#[test]
fn file_changes_are_held_only_by_the_facts_that_concern_them() {
    use FileChange::*;
    type SetFact = fn(&mut FileProtection);
    let all_changes = [Creation, Removal, Rename, Mode, Content];
    let cases: [(SetFact, &[FileChange]); 7] = [
        (
            |facts| facts.has_received_content = true,
            &[Removal, Content],
        ),
        (|facts| facts.has_received_path = true, &[Removal, Rename]),
        (|facts| facts.has_received_mode = true, &[Removal, Mode]),
        (
            |facts| facts.has_received_removal = true,
            &[Creation, Rename],
        ),
        (|facts| facts.is_after_restart = true, &[Removal, Content]),
        (|facts| facts.returns_to_baseline = true, &all_changes),
        (|facts| facts.is_held = true, &all_changes),
    ];
    for (set_fact, held_changes) in cases {
        let mut facts = FileProtection::default();
        set_fact(&mut facts);
        for change in all_changes {
            let is_held = |is_proven| decide_file_change(change, &facts, is_proven).is_some();
            assert_eq!(
                [is_held(false), is_held(true)],
                [held_changes.contains(&change), facts.is_held],
                "{change:?} with {facts:?}"
            );
        }
    }
}

#[test]
fn reformatting_returns_to_a_baseline_only_if_it_does_nothing_else() {
    let (base, baselines) = (" a\nb\nc\n", &["a\nb\nc\n"]);
    check_cases(
        &Context {
            baselines,
            ..Context::default()
        },
        &[
            (base, "a\nb\nc\n", Some((base, ReturnsToBaseline))),
            (
                base,
                "a\nb\nown\n",
                Some((" a\nb\nown\n", ReturnsToBaseline)),
            ),
            (base, "a\nb\n c\n", None),
        ],
    );
}

#[test]
fn a_change_that_an_earlier_thread_received_is_protected_in_a_base_that_has_changed_since() {
    let earlier_histories = [parse_segments("a\n«+one two\n»b\n«-old\n»c\n")];
    for (base, saved, expected) in [
        ("a\none two\nb\nc\n", "a\nb\nc\n", Some(DeletesReceivedText)),
        ("é\none own\nb\n", "é\nown\nb\n", Some(DeletesReceivedText)),
        ("é\none own\nb\n", "é\none\nb\n", None),
        ("b\nc\none two\n", "b\nc\n", Some(DeletesReceivedText)),
        (
            "b\nc\nlast\n",
            "b\nold\nc\nlast\n",
            Some(RestoresDeletedText),
        ),
        ("", "own\n", None),
    ] {
        let protection = Protection {
            segments: &[Segment::from_local_text(base)],
            earlier_histories: &earlier_histories,
            ..Protection::default()
        };
        let reason = partition_hunks(saved, &protection, &[]).find_hold_reason();
        assert_eq!(reason, expected, "{base:?} to {saved:?}");
    }
}
