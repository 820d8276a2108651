//! Text that two directories both insert, because one is a copy of the other or both move it.

use crate::holds::resolve_holds;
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
        original.run_cdg("sync");
        original.run_shell(&format!("{pending}; cp -a . ../copy-{index}"));
        let copy = original.get_sibling(&format!("copy-{index}"));
        // Accepting the copy's hold makes both directories publish the pending edit.
        resolve_holds(&copy, true);
        copy.run_cdg("sync");
        copy.run_shell(copy_script);
        original.run_shell(&original_script.replace("cdg", crate::fixture::BINARY));
        resolve_holds(&copy, true);
        resolve_holds(&original, true);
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
            resolve_holds(checkout, true);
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
    // A moved file keeps its time, so the move seems to predate the copy.
    resolve_holds(&original.get_sibling("copy"), true);
    resolve_holds(&original, true);
    sync_all(&[original.clone(), original.get_sibling("copy")]);
    assert_eq!(original.read_file("old.py"), expected);
}

#[test]
fn a_concurrent_insertion_between_two_copies_of_a_pending_edit_does_not_hide_them() {
    let (_cluster, origin) = create_origin();
    // Random actor IDs order the three insertions.
    for index in 0..8 {
        let [owner, guest] = create_pair(&origin, &index.to_string());
        guest.run_shell(&format!(
            "echo pending >> notes.txt; cp -a . ../copy-{index}"
        ));
        owner.run_shell("echo concurrent >> notes.txt");
        owner.run_cdg("sync");
        let copy = guest.get_sibling(&format!("copy-{index}"));
        resolve_holds(&copy, true);
        copy.run_cdg("sync");
        // The guest then leaves the branch without receiving the edit of its copy.
        owner.run_git("restore tax.py");
        for checkout in [&owner, &guest, &owner] {
            checkout.run_cdg("sync");
        }
        assert_eq!(
            owner.run_shell("sort notes.txt"),
            "concurrent\nfirst\npending\n"
        );
    }
}

#[test]
fn a_copy_does_not_receive_a_git_change_that_precedes_the_record_of_its_pending_edit() {
    let (_cluster, origin) = create_origin();
    let [original, _] = create_pair(&origin, "tax");
    original.run_shell("echo pending >> notes.txt; cp -a . ../copy; git restore tax.py");
    let checkouts = [original.clone(), original.get_sibling("copy")];
    let expected = checkouts.each_ref().map(read_files);
    sync_all(&checkouts);
    assert_eq!(checkouts.each_ref().map(read_files), expected);
}

#[test]
fn a_pending_rename_of_a_copy_leaves_one_file() {
    let (_cluster, origin) = create_origin();
    for (index, later_script) in [":", "echo later >> moved.txt"].iter().enumerate() {
        let [original, _] = create_pair(&origin, &index.to_string());
        for script in [
            "seq 100 120 >> notes.txt",
            "mv notes.txt moved.txt; echo replacement > notes.txt",
        ] {
            let call = original.start_agent("claude").with_shell(script, script);
            call.run_call(|| drop(original.run_shell(script)));
        }
        original.run_shell(&format!("cp -a . ../copy-{index}; {later_script}"));
        let expected = read_files(&original);
        let checkouts = [
            original.clone(),
            original.get_sibling(&format!("copy-{index}")),
        ];
        sync_all(&checkouts);
        assert_eq!(checkouts.each_ref().map(read_files), [expected.as_str(); 2]);
    }
}

#[test]
fn a_move_into_a_file_that_git_wrote_stays_on_one_branch() {
    let (_cluster, origin) = create_origin();
    let checkouts = create_pair(&origin, "tax");
    let (expected, guest) = (read_files(&checkouts[0]), &checkouts[1]);
    // The delay separates the file system's timestamps.
    guest.run_shell("git merge -q origin/topic; sleep 0.05");
    guest.replace_text("tax.py", "def add_tax(price):\n", "");
    let file = std::fs::File::create(guest.root.join("notes.txt")).unwrap();
    guest.start_agent("claude").submit_prompt("Unrelated");
    guest.write_file("notes.txt", "first\ntopic\ndef add_tax(price):\n");
    drop(file);
    sync_all(&checkouts);
    assert_eq!(read_files(&checkouts[0]), expected);
}

#[test]
fn a_file_that_a_copy_created_again_is_united_although_its_next_edit_follows_the_original() {
    let (_cluster, origin) = create_origin();
    let [original, _] = create_pair(&origin, "tax");
    for script in ["seq 3 > a.txt", "echo pending >> notes.txt"] {
        let call = original.start_agent("claude").with_shell(script, script);
        call.run_call(|| drop(original.run_shell(script)));
    }
    original.run_shell("cp -a . ../copy; mv a.txt b.txt");
    let checkouts = [original.clone(), original.get_sibling("copy")];
    checkouts[1].run_shell("echo later >> notes.txt");
    sync_all(&checkouts);
    for checkout in &checkouts {
        assert_eq!(
            checkout.run_shell("cat *.txt* | xargs"),
            "1 2 3 first pending later\n"
        );
    }
}

#[test]
fn an_open_file_that_git_wrote_hides_no_other_edit_from_a_command() {
    let checkout = crate::fixture::Checkout::create_thread();
    checkout.write_file("server.log", "start\n");
    checkout.commit_all();
    checkout.run_cdg("status");
    checkout.run_shell("sleep 0.05; echo more >> server.log; git restore server.log; sleep 0.05");
    let _log = std::fs::File::create(checkout.root.join("server.log")).unwrap();
    checkout.write_file("tax.py", "edited\n");
    assert_eq!(checkout.run_cdg("show HEAD:tax.py"), "edited\n");
}

#[test]
fn a_copy_keeps_a_pending_file_that_was_renamed_and_a_pending_edit_that_was_stashed() {
    const STASH_SCRIPT: &str = "git stash -q; cdg status; git stash pop -q";
    let (_cluster, origin) = create_origin();
    // The call, the scripts before and after the copy, and whether the copy syncs first.
    let renames = [
        ("seq 20 > a.txt", "mv a.txt b.txt", ":", false),
        (
            ":",
            "mv notes.txt b.txt; echo one >> b.txt",
            &format!("echo two >> b.txt; {STASH_SCRIPT}"),
            false,
        ),
    ];
    // Random actor IDs order the two insertions.
    let script = format!("cdg status; {STASH_SCRIPT}");
    let stashes = [(":", "echo pending >> notes.txt", &*script, true); 6];
    for (index, case @ (call, pending, later, is_copy_first)) in
        renames.into_iter().chain(stashes).enumerate()
    {
        let [original, _] = create_pair(&origin, &index.to_string());
        original.start_agent("claude").run_shell("call", call);
        let later = later.replace("cdg", crate::fixture::BINARY);
        original.run_shell(&format!("{pending}; cp -a . ../copy-{index}; {later}"));
        let expected = read_files(&original);
        let mut checkouts = [
            original.clone(),
            original.get_sibling(&format!("copy-{index}")),
        ];
        checkouts.rotate_left(usize::from(is_copy_first));
        sync_all(&checkouts);
        assert_eq!(read_files(&original), expected, "{case:?}");
    }
}

#[test]
fn a_copy_with_a_pending_rename_or_removal_does_not_receive_the_owners_git_change() {
    let (_cluster, origin) = create_origin();
    for (index, pending) in ["mv notes.txt moved.txt", "rm notes.txt"]
        .into_iter()
        .enumerate()
    {
        let [owner, guest] = create_pair(&origin, &index.to_string());
        guest.run_shell(&format!("{pending}; cp -a . ../copy-{index}"));
        let (expected, copy) = (
            read_files(&guest),
            guest.get_sibling(&format!("copy-{index}")),
        );
        owner.run_git("stash -q");
        sync_all(&[owner, guest, copy.clone()]);
        assert_eq!(read_files(&copy), expected, "{pending}");
    }
}

#[test]
fn a_command_beside_an_open_file_that_git_wrote_records_gits_change_first() {
    let (_cluster, origin) = create_origin();
    let commands = [
        "git merge -q origin/topic",
        "git checkout -q origin/topic -- notes.txt",
        "git stash apply -q",
    ];
    for (index, command) in commands.into_iter().enumerate() {
        let checkouts = create_pair(&origin, &index.to_string());
        let (expected, guest) = (read_files(&checkouts[0]), &checkouts[1]);
        guest.run_shell("echo topic >> notes.txt; git stash push -q notes.txt");
        guest.run_cdg("sync");
        guest.run_shell(&format!("sleep 0.05; {command}; sleep 0.05"));
        guest.replace_text("tax.py", "def add_tax(price):\n", "");
        let file = std::fs::File::create(guest.root.join("notes.txt")).unwrap();
        guest.run_cdg("status");
        guest.write_file("notes.txt", "first\ntopic\ndef add_tax(price):\n");
        drop(file);
        let expected = [expected, read_files(guest)];
        sync_all(&checkouts);
        assert_eq!(checkouts.each_ref().map(read_files), expected, "{command}");
    }
}

#[test]
fn an_edit_inside_a_pending_function_of_a_copy_keeps_its_position_or_is_a_conflict() {
    const FUNCTION: &str = "#[test]\nfn second() {\n  setup();\n  call();\n}\n";
    let (_cluster, origin) = create_origin();
    // The edit, and whether the result is free of conflicts. An edit after a scan is a delta of its own.
    let cases = [
        ("sed -i '/fn second/i #[ignore]' notes.txt", true),
        ("sed -i '/call/a check();' notes.txt", true),
        ("sed -i '/test/i // comment' notes.txt", true),
        ("sed -i 's/setup/prepare/' notes.txt", false),
        (
            "touch notes.txt; cdg status; sed -i '/setup/a check();' notes.txt",
            false,
        ),
        (
            "touch notes.txt; cdg status; sed -i s/setup/prepare/ notes.txt",
            false,
        ),
    ];
    // Random actor IDs order the two insertions.
    for (index, (script, is_clean)) in cases.repeat(4).into_iter().enumerate() {
        let [original, _] = create_pair(&origin, &index.to_string());
        original.write_file("notes.txt", format!("first\n{FUNCTION}"));
        original.run_shell(&format!("cp -a . ../copy-{index}; sleep 0.02"));
        let copy = original.get_sibling(&format!("copy-{index}"));
        copy.run_steps(&format!("{script}; cdg status"));
        let expected = copy.read_file("notes.txt");
        sync_all(&[original.clone(), copy]);
        let actual = original.read_file("notes.txt");
        let has_conflict = original.run_json("status")["conflicted_paths"][0] == "notes.txt";
        assert!(
            actual == expected || (has_conflict && !is_clean),
            "{script}: {actual}"
        );
    }
}
