//! Reading and exporting history.

use serde_json::json;

use crate::fixture::{Checkout, TAX_SOURCE};

/// Returns a thread in which one prompt led to an edit, a new file and a rename, and that prompt.
fn create_history() -> (Checkout, String) {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("Raise the rate");
    agent.run_edit("t1", "tax.py", "7", "9");
    agent.run_shell(
        "t2",
        "mkdir src && mv tax.py src/ && printf note > 'a \"note\".txt'",
    );
    let prompt = checkout.run_json("log --grep Raise")["messages"][0]["message"].take();
    (checkout, prompt.as_str().unwrap().to_owned())
}

#[test]
fn log_and_show_lead_from_a_prompt_to_its_edits() {
    let (checkout, prompt) = create_history();
    assert_eq!(checkout.run_cdg("log --oneline").lines().count(), 4);
    assert_eq!(checkout.run_cdg("log --oneline src").lines().count(), 2);
    assert_eq!(
        checkout.run_json("log -n 1")["messages"][0]["paths"],
        json!(["a \"note\".txt", "src/tax.py"])
    );
    let output = checkout.run_cdg(&format!("show {prompt}"));
    assert!(
        output.contains("-RATE = 7\n+RATE = 9\n") && output.contains("rename to src/tax.py"),
        "{output}"
    );
    assert_eq!(
        checkout.run_cdg(&format!("show {prompt}:tax.py")),
        TAX_SOURCE
    );
}

#[test]
fn git_applies_the_diff() {
    let (checkout, _) = create_history();
    let copy = checkout.clone_repository("copy", "");
    checkout.write_file("../change.patch", checkout.run_cdg("diff"));
    copy.run_git("apply ../change.patch");
    assert_eq!(
        copy.read_file("src/tax.py"),
        checkout.read_file("src/tax.py")
    );
    assert_eq!(copy.read_file("a \"note\".txt"), "note");
}

#[test]
fn git_applies_each_patch_of_a_prompt_between_other_edits() {
    let checkout = Checkout::create_thread();
    let (copy, agent) = (
        checkout.clone_repository("copy", ""),
        checkout.start_agent("claude"),
    );
    let text = String::from_iter((0..600).map(|index| format!("é\r\u{2028}<{index}>\n"))) + "<end>";
    checkout.write_file("long", text);
    agent.submit_prompt("Edit the long file");
    let mut versions = Vec::new();
    for (index, word) in ["<300>", "<0>", "<end>", "<599>", "<301>"]
        .into_iter()
        .enumerate()
    {
        checkout.replace_text("long", "<150>", "<150>\nanother cause");
        checkout.run_cdg("status");
        let old_text = checkout.read_file("long");
        agent.run_edit(&format!("t{index}"), "long", word, "two\nlines");
        versions.push((old_text, checkout.read_file("long")));
    }
    let prompt = checkout.run_json("log --grep the")["messages"].take();
    let prompt = prompt
        .as_array()
        .unwrap()
        .iter()
        .find(|message| message["role"] == "user");
    let prompt = prompt.unwrap()["message"].as_str().unwrap();
    let edits = checkout.run_json(&format!("show {prompt}"))["edits"].take();
    assert_eq!(edits.as_array().unwrap().len(), versions.len());
    let headers = [
        "-299,7 +299,8",
        "-1,4 +1,5",
        "-603,4 +603,5",
        "-603,6 +603,7",
        "-306,7 +306,8",
    ];
    for (index, (old_text, new_text)) in versions.into_iter().enumerate() {
        let patch = edits[index]["files"][0]["patch"].as_str().unwrap();
        assert!(
            patch.contains(&format!("@@ {} @@", headers[index])),
            "{patch}"
        );
        copy.write_file("long", old_text);
        copy.write_file("../change.patch", patch);
        copy.run_git("apply ../change.patch");
        assert_eq!(copy.read_file("long"), new_text);
    }
}

#[test]
fn restore_undoes_a_prompt_and_keeps_unrecorded_work_in_history() {
    let (checkout, prompt) = create_history();
    checkout.replace_text("src/tax.py", "add_tax", "unrecorded");
    checkout.run_cdg(&format!("restore --source {prompt} ."));
    assert_eq!(checkout.run_git("status --porcelain"), "");
    let restore = checkout.run_json("log -n 1")["messages"][0]["message"].take();
    assert!(
        checkout
            .run_cdg(&format!("show {}:src/tax.py", restore.as_str().unwrap()))
            .contains("unrecorded")
    );
}

#[test]
fn a_comment_follows_its_text() {
    let checkout = Checkout::create_thread();
    checkout.run_cdg("comment tax.py:3:5 --length 7 -m Rename");
    checkout.replace_text("tax.py", "\n\n", "\n\n\n\n");
    let comment = checkout.run_json("comment")["comments"][0].take();
    assert_eq!(
        json!([
            comment["line"],
            comment["column"],
            comment["length"],
            comment["text"]
        ]),
        json!([5, 5, 7, "Rename"])
    );
}

#[test]
fn export_includes_edits_that_follow_a_git_commit() {
    let checkout = Checkout::create_thread();
    checkout.replace_text("tax.py", "7", "9");
    checkout.run_shell("seq 9 > edited.txt; echo draft > removed.txt");
    checkout.run_cdg("status");
    checkout.commit_all();
    checkout.run_shell(
        "git worktree add -q ../other -b exported && cd ../other && seq 10 > edited.txt && git commit -qam append && git switch -qd",
    );
    checkout.replace_text("tax.py", "9", "7");
    checkout.run_shell("seq 2 9 > edited.txt; rm removed.txt");

    checkout.run_cdg("export git -b exported");
    assert_eq!(checkout.run_git("show exported:tax.py"), TAX_SOURCE);
    assert_eq!(
        checkout.run_git("show exported:edited.txt"),
        "2\n3\n4\n5\n6\n7\n8\n9\n10\n"
    );
    assert_eq!(checkout.run_git("ls-tree exported removed.txt"), "");
}

#[test]
fn export_writes_a_commit_and_an_agent_trace() {
    let (checkout, prompt) = create_history();
    let status = checkout.run_git("status --porcelain --branch");
    let commit = checkout.run_json("export git")["commit"]
        .as_str()
        .unwrap()
        .to_owned();
    assert_eq!(checkout.run_git("status --porcelain --branch"), status);
    assert_eq!(
        checkout.run_git("log -1 --format=%H:%s cdg/shop/tax"),
        format!("{commit}:Raise the rate\n")
    );
    checkout.commit_all();
    assert_eq!(checkout.run_git("diff HEAD cdg/shop/tax"), "");
    assert!(
        checkout
            .run_failing("export git --branch main")
            .contains("checked out")
    );

    let trace = checkout.run_json(&format!("export agent-trace --commit {commit}"));
    assert_eq!(trace["vcs"], json!({ "type": "git", "revision": commit }));
    assert_eq!(trace["files"][1]["path"], "src/tax.py");
    let conversation = &trace["files"][1]["conversations"][0];
    assert_eq!(
        conversation["ranges"],
        json!([{ "start_line": 1, "end_line": 1 }])
    );
    assert_eq!(conversation["contributor"]["type"], "ai");
    assert!(
        conversation["related"][0]["url"]
            .as_str()
            .unwrap()
            .contains(&prompt)
    );
}

#[test]
fn blame_accepts_a_file_a_line_and_paths_relative_to_a_subdirectory() {
    let (mut checkout, prompt) = create_history();
    checkout.root.push("src");
    assert_eq!(checkout.get_blame("tax.py:1")["column"], 8);
    assert_eq!(
        checkout.get_blame(&format!("../tax.py:1:8 --revision {prompt}"))["author"],
        "git"
    );
    assert!(
        checkout
            .run_cdg("blame tax.py")
            .starts_with("[1] claude 1) RATE = 9\n[2] git    2) \n")
    );
}

#[test]
fn errors_name_their_cause() {
    let checkout = Checkout::create_repository();
    assert!(checkout.run_failing("status").contains("cdg init"));
    checkout.init_thread();
    checkout.write_file("image.png", b"\x89PNG");
    for (command, expected) in [
        ("blame tax.py:0:1", "count from 1"),
        ("blame tax.py:5:1", "line 5 is out of range"),
        ("blame tax.py:1:10", "column 10 is out of range"),
        ("blame missing.py:1:1", "missing.py"),
        ("blame image.png:1:1", "binary"),
        ("blame ../other:1:1", "outside the working directory"),
        ("diff missing", "unknown revision"),
        ("restore --source HEAD missing", "matches no file"),
        ("comment tax.py -m text", "FILE:LINE"),
        ("sync", "CDG_SERVER"),
    ] {
        let output = checkout.run_failing(command);
        assert!(output.contains(expected), "{command}: {output}");
    }
}

#[test]
fn control_characters_are_printed_as_text() {
    let checkout = Checkout::create_thread();
    let text = "\u{1b}[2J\u{7}\u{9b}\u{202e}";
    let agent = checkout.start_agent("claude");
    agent.submit_prompt(text);
    agent.run_edit("t1", "tax.py", "7", text);
    checkout.write_file(text, "a file with that name");
    checkout.run_cdg(&format!("comment tax.py:1 -m {text}"));
    for command in [
        "blame tax.py:1:8",
        "blame tax.py",
        "log",
        "log --oneline",
        "log --json",
        "diff --stat",
        "comment",
    ] {
        assert!(
            !checkout
                .run_cdg(command)
                .contains(['\u{1b}', '\u{7}', '\u{9b}', '\u{202e}']),
            "{command}"
        );
    }
    assert_eq!(
        checkout.get_blame("tax.py:1:8")["messages"][1]["text"],
        text
    );
}

#[test]
fn git_applies_a_diff_of_binary_files_and_symlinks() {
    let checkout = Checkout::create_repository();
    checkout.run_shell(r"for name in edited removed to_text; do printf '\377%s' $name > $name; done; echo x > to_link; ln -s tax.py to_file");
    checkout.commit_all();
    let target = checkout.clone_repository("target", "");
    checkout.init_thread();
    checkout.run_shell(
        r"seq 999 >> edited; rm removed to_link to_file; echo text > to_text; printf 'gr\374n\n' | tee added >> tax.py
          ln -s edited to_link; echo y > to_file",
    );
    std::fs::write(
        checkout.root.with_file_name("patch"),
        checkout.run_cdg("diff"),
    )
    .unwrap();
    target.run_shell("git apply ../patch; diff -r --no-dereference -x '.*' . ../shop");
}

#[test]
fn a_diff_covers_the_edits_before_a_new_git_branch() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.run_edit("t1", "tax.py", "7", "9");
    agent.run_shell("t2", "git switch -qc topic");
    agent.run_shell("t3", "echo pass > new.py");
    assert_eq!(
        checkout.run_json("diff")["files"].as_array().unwrap().len(),
        2
    );
}

#[test]
fn comments_on_one_line_are_listed_in_the_order_of_writing() {
    let checkout = Checkout::create_thread();
    let expected = Vec::from_iter((0..8).map(|number| json!(number.to_string())));
    for number in 0..8 {
        checkout.run_cdg(&format!("comment tax.py:1 -m {number}"));
    }
    let result = checkout.run_json("comment");
    let comments = result["comments"].as_array().unwrap().iter();
    assert_eq!(
        Vec::from_iter(comments.map(|comment| comment["text"].clone())),
        expected
    );
}
