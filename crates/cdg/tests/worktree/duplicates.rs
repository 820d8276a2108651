//! Text that two directories both insert, because one is a copy of the other or both move it.

use crate::owners::{create_origin, create_pair, read_files, sync_all};

/// The pending edit, the later commands of the copy and of the original, and the expected `*.txt*` files.
const COPY_CASES: [[&str; 4]; 9] = [
    [
        "echo one >> notes.txt",
        "sed -i /one/d notes.txt",
        ":",
        "notes.txt:first",
    ],
    [
        "echo one >> notes.txt",
        ":",
        "cdg status; sed -i /one/d notes.txt",
        "notes.txt:first",
    ],
    [
        "echo one=1 >> notes.txt",
        "sed -i s/1/2/ notes.txt",
        ":",
        "notes.txt:first notes.txt:one=2",
    ],
    [
        "sed -i s/first/one/ notes.txt",
        "sed -i s/one/two/ notes.txt",
        ":",
        "notes.txt:two",
    ],
    [
        "echo one >> notes.txt",
        ":",
        "echo two >> notes.txt",
        "notes.txt:first notes.txt:one notes.txt:two",
    ],
    [
        "echo one > a.txt",
        "echo two >> a.txt",
        ":",
        "a.txt:one a.txt:two notes.txt:first",
    ],
    [
        "seq 3 > a.txt",
        "sed -i /1/d a.txt",
        "cdg status; sed -i /3/d a.txt",
        "a.txt:2 notes.txt:first",
    ],
    [
        "echo one > a.txt",
        "mv a.txt b.txt",
        ":",
        "b.txt:one notes.txt:first",
    ],
    ["echo one > a.txt", "rm a.txt", ":", "notes.txt:first"],
];

#[test]
fn a_pending_edit_of_a_copied_checkout_is_not_repeated_after_its_first_copy_changed() {
    let (_cluster, origin) = create_origin();
    for (index, case @ [pending, copy_script, original_script, expected]) in
        COPY_CASES.iter().enumerate()
    {
        let [original, guest] = create_pair(&origin, &index.to_string());
        original.run_shell(&format!("{pending}; cp -a . ../copy-{index}"));
        let copy = original.get_sibling(&format!("copy-{index}"));
        copy.run_cdg("sync");
        copy.run_shell(copy_script);
        original.run_shell(&original_script.replace("cdg", crate::fixture::BINARY));
        let checkouts = [copy, original, guest];
        sync_all(&checkouts);
        for checkout in &checkouts {
            assert_eq!(
                checkout.run_shell("grep -H '' *.txt* | xargs").trim(),
                *expected,
                "{case:?}"
            );
        }
    }
}

#[test]
fn a_copy_deletes_no_line_that_the_original_recorded_together_with_the_pending_ones() {
    let (_cluster, origin) = create_origin();
    let [original, _] = create_pair(&origin, "tax");
    original.run_shell("seq 3 >> notes.txt; cp -a . ../copy; sed -i '1i zero' notes.txt");
    let checkouts = [original.clone(), original.get_sibling("copy")];
    sync_all(&checkouts);
    assert_eq!(original.read_file("notes.txt"), "zero\nfirst\n1\n2\n3\n");

    // Later equal lines are independent.
    checkouts
        .iter()
        .for_each(|checkout| drop(checkout.run_shell("echo later >> notes.txt")));
    original.run_cdg("status");
    original.replace_text("notes.txt", "later\n", "");
    let expected = read_files(&checkouts[1]);
    sync_all(&checkouts);
    assert_eq!(checkouts.each_ref().map(read_files), [expected.as_str(); 2]);
}

#[test]
fn a_move_within_a_file_neither_doubles_nor_restores_a_line() {
    let (_cluster, origin) = create_origin();
    let format_text = |letters: &str| {
        String::from_iter(
            letters
                .chars()
                .map(|letter| letter.to_string().repeat(24) + "\n"),
        )
    };
    let cases: [(_, &[&str]); 3] = [
        (["bcdaefg", "bcdefga"], &["bcdaefg", "bcdefga"]),
        (["bcdaefg", "bcdefg"], &["bcdefg"]),
        // A moved block stays whole.
        (["cdefgab", "bcdefg"], &["cdefgab"]),
    ];
    for (index, (edits, expected)) in cases.into_iter().enumerate() {
        let checkouts = create_pair(&origin, &index.to_string());
        checkouts[0].write_file("a.txt", format_text("abcdefg"));
        sync_all(&checkouts);
        for (checkout, letters) in checkouts.iter().zip(edits) {
            checkout.write_file("a.txt", format_text(letters));
        }
        sync_all(&checkouts);
        let [first, second] = checkouts.map(|checkout| checkout.read_file("a.txt"));
        assert_eq!(first, second);
        assert!(
            expected.iter().any(|letters| format_text(letters) == first),
            "{edits:?}: {first}"
        );
    }
}

#[test]
fn a_copy_records_a_move_that_reuses_the_path_of_a_changed_file() {
    let (_cluster, origin) = create_origin();
    let [original, _] = create_pair(&origin, "tax");
    original.run_shell("cp -a . ../copy; sed -i /RATE.=/d tax.py; cd ../copy; mv tax.py old.py; echo 'import old' > tax.py");
    let expected = original.read_file("tax.py");
    sync_all(&[original.clone(), original.get_sibling("copy")]);
    assert_eq!(original.read_file("old.py"), expected);
}
