//! `cdg revert`, `cdg resume`, and the IDs of other threads.

use rand::prelude::*;
use serde_json::{Value, json};

use crate::fixture::{Checkout, THREAD};
use crate::line_blame::run_prompts;
use crate::owners::{create_origin, create_pair, sync_all};
use crate::project_index::{RETRY_SOURCE, run_task, squash_task, start_project};

pub fn find_prompt(checkout: &Checkout, text: &str) -> String {
    let log = checkout.run_json("log");
    let mut messages = log["messages"].as_array().unwrap().iter();
    let prompt = messages.find(|message| message["text"] == text).unwrap();
    prompt["message"].as_str().unwrap().to_owned()
}

#[test]
fn a_revert_undoes_only_its_prompt() {
    let checkout = run_prompts(&[
        ("start", "pass\n", "check(user, 1)\nrun()\n"),
        ("guard", "run()\n", "guard()\nrun()\n"),
        ("raise", "user, 1", "user, 2"),
        ("rename", "check", "verify"),
        ("lower", "user, 2", "user, 0"),
    ]);
    let [guard, raise, lower] =
        ["guard", "raise", "lower"].map(|text| find_prompt(&checkout, text));
    let (text, delta_count) = (checkout.read_file("auth.py"), checkout.get_delta_count());
    assert!(
        checkout
            .run_cdg(&format!("revert -n {guard}"))
            .contains("\n-guard()\n")
    );
    let output = checkout.run_steps(&format!("! cdg revert {raise}"));
    assert!(
        output.contains("conflict: auth.py:1: a later edit"),
        "{output}"
    );
    assert_eq!(
        (checkout.read_file("auth.py"), checkout.get_delta_count()),
        (text, delta_count)
    );

    let results =
        [&guard, &lower, &raise].map(|prompt| checkout.run_json(&format!("revert {prompt}")));
    assert_eq!(checkout.read_file("auth.py"), "verify(user, 1)\nrun()\n");
    assert_eq!(checkout.list_causes("auth.py:1:1")[1], "user: rename");
    assert!(
        checkout
            .run_cdg(&format!("revert {guard}"))
            .contains("Nothing to revert")
    );
    checkout.run_cdg(&format!(
        "revert {}",
        results[0]["message"].as_str().unwrap()
    ));
    assert_eq!(
        checkout.read_file("auth.py"),
        "verify(user, 1)\nguard()\nrun()\n"
    );
    assert!(
        checkout
            .run_failing("revert HEAD")
            .contains("expected a message ID")
    );
    assert!(
        checkout
            .run_failing(&format!("revert {guard} other.py"))
            .contains("no file in these paths")
    );
}

#[test]
fn a_revert_keeps_equal_text_that_a_later_prompt_wrote() {
    let checkout = run_prompts(&[
        ("start", "pass\n", "import a\nrun()\n"),
        ("add", "run()\n", "import b\nrun()\n"),
        ("remove", "import b\n", ""),
        ("extend", "run()\n", "import b\nimport c\nrun()\n"),
    ]);
    let output = checkout.run_steps(&format!("! cdg revert {}", find_prompt(&checkout, "add")));
    assert!(
        output.contains("conflict: auth.py:2: a later edit"),
        "{output}"
    );
    for text in ["extend", "remove", "add"] {
        checkout.run_cdg(&format!("revert {}", find_prompt(&checkout, text)));
    }
    assert_eq!(checkout.read_file("auth.py"), "import a\nrun()\n");
}

#[test]
fn a_revert_keeps_equal_text_that_no_call_wrote() {
    let checkout = run_prompts(&[
        ("add", "pass\n", "pass\nimport b\n"),
        ("remove", "import b\n", ""),
    ]);
    let text = "pass\nimport b\nimport c\n";
    checkout.write_file("auth.py", text);
    let output = checkout.run_steps(&format!("! cdg revert {}", find_prompt(&checkout, "add")));
    assert!(
        output.contains("conflict: auth.py:2: a later edit"),
        "{output}"
    );
    assert_eq!(checkout.read_file("auth.py"), text);
}

#[test]
fn a_revert_keeps_an_equal_binary_file_of_a_later_write() {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    let format_write = |suffix: &str| format!("printf '\\377{suffix}' > a.bin");
    let read_content = || std::fs::read(checkout.root.join("a.bin")).ok();
    let [create, remove, recreate, change, repeat, overwrite] = [
        ("create", format_write("a")),
        ("remove", "rm a.bin".to_owned()),
        ("recreate", format_write("a")),
        ("change", format_write("b")),
        ("repeat", format_write("a")),
        ("overwrite", format_write("c")),
    ]
    .map(|(prompt, command)| {
        agent.submit_prompt(prompt);
        agent.run_shell(prompt, &command);
        find_prompt(&checkout, prompt)
    });
    let assert_conflict = |prompt: &str| {
        let output = checkout.run_steps(&format!("! cdg revert {prompt}"));
        assert!(output.contains("conflict: a.bin: another"), "{output}");
        assert_eq!(read_content().unwrap(), b"\xffa");
    };
    checkout.run_cdg(&format!("revert {overwrite}"));
    assert_conflict(&recreate);
    checkout.run_steps(&format!("cdg revert {repeat}; cdg revert {change}"));
    assert_conflict(&create);
    checkout.run_steps(&format!("cdg revert {recreate}; cdg revert {remove}"));
    checkout.run_cdg(&format!("revert {create}"));
    assert_eq!(read_content(), None);
}

/// Returns a checkout whose prompt has created the binary file `a.bin`, and the ID of that prompt.
fn create_binary_file_in_prompt() -> (Checkout, String) {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("create");
    agent.run_shell("create", "printf '\\377a' > a.bin");
    let prompt = find_prompt(&checkout, "create");
    (checkout, prompt)
}

#[test]
fn a_revert_keeps_an_equal_binary_file_that_no_call_wrote() {
    let (checkout, prompt) = create_binary_file_in_prompt();
    for content in [b"\xffb", b"\xffa"] {
        checkout.write_file("a.bin", content);
        checkout.run_cdg("status");
    }
    let output = checkout.run_steps(&format!("! cdg revert {prompt}"));
    assert!(output.contains("conflict: a.bin: another"), "{output}");
    assert_eq!(
        std::fs::read(checkout.root.join("a.bin")).unwrap(),
        b"\xffa"
    );
}

#[test]
fn a_file_that_a_revert_removed_can_be_written_again() {
    let (checkout, prompt) = create_binary_file_in_prompt();
    checkout.run_cdg(&format!("revert {prompt}"));
    checkout.write_file("a.bin", b"\xffa");
    assert!(checkout.list_holds().is_empty(), "the new file is held");
}

#[test]
fn a_stale_save_after_a_revert_keeps_the_restored_work_of_a_teammate() {
    let (_cluster, origin) = create_origin();
    for (name, command, stale_content) in [
        ("text", "rm notes", &b"stale\n"[..]),
        ("binary", "printf '\\377stale' > notes", b"\xffstale"),
    ] {
        let checkouts = create_pair(&origin, name);
        let [owner, guest] = &checkouts;
        let expected = [&stale_content[..1], b" of the guest\n"].concat();
        guest.write_file("notes", &expected);
        sync_all(&checkouts);
        let agent = owner.start_agent("claude");
        agent.submit_prompt("change");
        agent.run_shell("t1", command);
        let prompt = find_prompt(owner, "change");
        owner.run_steps(&format!("cdg resolve notes; cdg revert {prompt}"));
        owner.write_file("notes", stale_content);
        sync_all(&checkouts);
        let actual = std::fs::read(guest.root.join("notes")).unwrap();
        assert_eq!((actual, owner.list_holds().len()), (expected, 1), "{name}");
    }
}

#[test]
fn a_revert_does_not_restore_text_that_a_concurrent_prompt_has_deleted_too() {
    for new_lines in [["", ""], ["MAIN\n", ""], ["MAIN\n", "FORK\n"]] {
        let original = "one\ntwo\nthree\n";
        let checkout = run_prompts(&[("start", "pass\n", original)]);
        let fork = checkout.create_fork("side");
        for (directory, text, new) in [(&checkout, "main", 0), (&fork, "side", 1)] {
            let agent = directory.start_agent("claude");
            agent.submit_prompt(text);
            agent.run_edit(text, "auth.py", "two\n", new_lines[new]);
        }
        checkout.run_steps("cdg merge side || true");
        let merged = checkout.read_file("auth.py");
        let side = find_prompt(&checkout, "side");
        let output = checkout.run_steps(&format!("cdg revert {side} || true"));
        assert_eq!(checkout.read_file("auth.py"), merged, "{new_lines:?}");
        assert!(output.contains("conflict: auth.py"), "{output}");
        if !new_lines[1].is_empty() {
            checkout.run_steps(&format!(
                "cdg resolve auth.py --source side; cdg revert {side}"
            ));
            assert_eq!(checkout.read_file("auth.py"), original);
        }
    }
}

/// Runs each of `commands` in its own prompt, and reverts the prompts at `reverted_indexes`. Then a
/// revert of the first prompt must change no file.
fn assert_first_revert_changes_nothing(commands: &[&str], reverted_indexes: &[usize]) {
    let checkout = Checkout::create_thread();
    let agent = checkout.start_agent("claude");
    let prompts = Vec::from_iter(commands.iter().enumerate().map(|(index, command)| {
        let prompt = format!("prompt{index}");
        agent.submit_prompt(&prompt);
        agent.run_shell(&prompt, command);
        find_prompt(&checkout, &prompt)
    }));
    for &index in reverted_indexes {
        checkout.run_cdg(&format!("revert {}", prompts[index]));
    }
    let expected = checkout.run_git("diff");
    checkout.run_steps(&format!("cdg revert {} || true", prompts[0]));
    assert_eq!(
        checkout.run_git("diff"),
        expected,
        "the revert undid a later write"
    );
}

#[test]
fn a_revert_keeps_later_text_that_another_revert_restored() {
    let remove = "sed -i /added/d tax.py";
    let add_again = "printf 'added_a()\\nadded_b()\\n' >> tax.py";
    assert_first_revert_changes_nothing(
        &["echo 'added_a()' >> tax.py", remove, add_again, remove],
        &[3],
    );
}

#[test]
fn a_revert_keeps_an_equal_mode_of_a_later_prompt() {
    assert_first_revert_changes_nothing(
        &["chmod +x tax.py", "chmod -x tax.py", "chmod +x tax.py"],
        &[],
    );
}

#[test]
fn a_revert_keeps_an_equal_removal_of_a_later_prompt() {
    assert_first_revert_changes_nothing(&["rm tax.py", "echo new > tax.py", "rm tax.py"], &[]);
}

#[test]
fn random_histories_revert_latest_first_to_each_earlier_text() {
    const LINES: [&str; 6] = [
        "}\n",
        "\n",
        "return x;\n",
        "f(a, b);\n",
        "let v = g(1);\n",
        "log(\"é\");\n",
    ];
    for seed in 0..12 {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let generate_lines = |random: &mut rand_chacha::ChaCha8Rng, line_count| {
            Vec::from_iter((0..line_count).map(|_| *LINES.choose(random).unwrap()))
        };
        let mut lines = generate_lines(&mut random, 8);
        let checkout = Checkout::create_repository();
        checkout.write_file("a.txt", lines.concat());
        checkout.commit_all();
        checkout.init_thread();
        let (agent, mut history) = (checkout.start_agent("claude"), Vec::new());
        for prompt_index in 0..5 {
            let (prompt, earlier_text) = (format!("prompt{prompt_index}"), lines.concat());
            agent.submit_prompt(&prompt);
            let mut has_changed = false;
            for call_index in 0..random.random_range(1..=2) {
                for _ in 0..random.random_range(1..=3) {
                    let start = random.random_range(0..=lines.len());
                    let end = lines.len().min(start + random.random_range(0..2));
                    let line_count = random.random_range(0..3);
                    lines.splice(start..end, generate_lines(&mut random, line_count));
                }
                let input =
                    json!({ "file_path": checkout.root.join("a.txt"), "content": lines.concat() });
                (agent.with_call(&format!("{prompt}-{call_index}"), "Write", input))
                    .run_call(|| checkout.write_file("a.txt", lines.concat()));
                has_changed |= lines.concat() != earlier_text;
            }
            if has_changed {
                history.push((find_prompt(&checkout, &prompt), earlier_text));
            }
        }
        assert!(!history.is_empty(), "seed {seed} changes no text");
        for (prompt, expected) in history.into_iter().rev() {
            let output = checkout.run_steps(&format!("cdg revert {prompt} || echo failed"));
            assert!(!output.contains("failed"), "seed {seed}: {output}");
            assert_eq!(checkout.read_file("a.txt"), expected, "seed {seed}");
        }
    }
}

/// The values of one file that prompts change independently.
#[derive(Clone, Copy, Debug, PartialEq)]
enum Attribute {
    Line,
    Mode,
    Path,
    Existence,
    Blob,
}

impl Attribute {
    /// Returns the commands that set it and that clear it. It is clear at first.
    fn list_commands(self) -> [&'static str; 2] {
        match self {
            Self::Line => ["sed -i '2a added()' line.txt", "sed -i /added/d line.txt"],
            Self::Mode => ["chmod +x mode.txt", "chmod -x mode.txt"],
            Self::Path => ["mv old.txt new.txt", "mv new.txt old.txt"],
            Self::Existence => ["rm gone.txt", "echo gone > gone.txt"],
            Self::Blob => ["printf '\\377b' > a.bin", "printf '\\377a' > a.bin"],
        }
    }

    fn is_set(self, checkout: &Checkout) -> bool {
        match self {
            Self::Line => checkout.read_file("line.txt").contains("added"),
            Self::Mode => checkout
                .run_git("diff --summary mode.txt")
                .contains("mode change"),
            Self::Path => checkout.root.join("new.txt").exists(),
            Self::Existence => !checkout.root.join("gone.txt").exists(),
            Self::Blob => std::fs::read(checkout.root.join("a.bin")).unwrap() == b"\xffb",
        }
    }
}

/// Each prompt toggles one attribute, so every second write has an equal value. The model is a stack
/// of the writes that no revert has undone: only its top may be reverted, and that must succeed.
fn check_random_reverts(attribute: Attribute) {
    for seed in [attribute as u64, attribute as u64 + 5] {
        let mut random = rand_chacha::ChaCha8Rng::seed_from_u64(seed);
        let checkout = Checkout::create_repository();
        checkout.run_shell(
            "seq 5 > line.txt; echo mode > mode.txt; seq 20 40 > old.txt; echo gone > gone.txt
             printf '\\377a' > a.bin; git add .; git commit -qm files",
        );
        checkout.init_thread();
        let agent = checkout.start_agent("claude");
        let (mut stack, mut refusal_count) = (Vec::<String>::new(), 0);
        for step in 0..10 {
            let context = format!("seed {seed}, {attribute:?}, step {step}, stack {stack:?}");
            if stack.len() < 3 || random.random_bool(0.5) {
                let prompt = format!("prompt{step}");
                agent.submit_prompt(&prompt);
                agent.run_shell(&prompt, attribute.list_commands()[stack.len() % 2]);
                stack.push(find_prompt(&checkout, &prompt));
            } else {
                let revert = |id: &str| {
                    let result = checkout.run_json(&format!("revert {id}"));
                    result["message"].as_str().expect(&context).to_owned()
                };
                let message = revert(&stack.pop().unwrap());
                if random.random_bool(0.3) {
                    revert(&revert(&message));
                }
            }
            for prompt in stack.iter().rev().skip(2).step_by(2) {
                let output = checkout.run_steps(&format!("cdg revert {prompt} || true"));
                assert!(output.contains("conflict: "), "{context}: {output}");
                refusal_count += 1;
            }
            assert_eq!(
                attribute.is_set(&checkout),
                stack.len() % 2 == 1,
                "{context}"
            );
        }
        assert!(refusal_count > 0, "seed {seed} repeats no value");
        while let Some(prompt) = stack.pop() {
            checkout.run_cdg(&format!("revert {prompt}"));
        }
        assert_eq!(checkout.run_git("status --short"), "", "seed {seed}");
    }
}

#[test]
fn random_reverts_undo_only_the_last_write_of_a_line() {
    check_random_reverts(Attribute::Line);
}

#[test]
fn random_reverts_undo_only_the_last_write_of_a_mode() {
    check_random_reverts(Attribute::Mode);
}

#[test]
fn random_reverts_undo_only_the_last_write_of_a_path() {
    check_random_reverts(Attribute::Path);
}

#[test]
fn random_reverts_undo_only_the_last_write_of_a_removal() {
    check_random_reverts(Attribute::Existence);
}

#[test]
fn random_reverts_undo_only_the_last_write_of_a_blob() {
    check_random_reverts(Attribute::Blob);
}

#[test]
fn a_revert_follows_text_through_a_stash_and_a_merged_fork() {
    let checkout = run_prompts(&[
        ("start", "pass\n", "import a\nold()\nkeep()\nrun(1)\n"),
        (
            "change",
            "old()\nkeep()\nrun(1)\n",
            "keep()\nrun(2)\nadded()\n",
        ),
    ]);
    checkout.run_steps(
        "git stash -qu; cdg status; git stash pop -q; cdg status
         cdg fork ../side; sed -i '1i first()' ../side/auth.py; cdg merge side",
    );
    checkout.run_cdg(&format!("revert {}", find_prompt(&checkout, "change")));
    assert_eq!(
        checkout.read_file("auth.py"),
        "first()\nimport a\nold()\nkeep()\nrun(1)\n"
    );
    assert_eq!(checkout.list_causes("auth.py:3:1")[1], "user: start");
}

#[test]
fn a_revert_keeps_an_equal_deletion_of_a_later_prompt() {
    let (remove, restore) = ("sed -i 1d tax.py", "git show HEAD:tax.py > tax.py");
    assert_first_revert_changes_nothing(&[remove, restore, remove], &[]);
}

#[test]
fn a_revert_in_the_next_thread_keeps_a_later_equal_write_of_the_first() {
    let checkout = run_prompts(&[
        ("add", "pass\n", "pass\nimport b\n"),
        ("remove", "import b\n", ""),
        ("repeat", "pass\n", "pass\nimport b\n"),
    ]);
    let [add, repeat] = ["add", "repeat"].map(|text| find_prompt(&checkout, text));
    checkout.commit_all();
    checkout.run_cdg("init --thread shop/next");
    let output = checkout.run_steps(&format!("! cdg revert {add}"));
    assert!(output.contains("conflict: auth.py:2"), "{output}");
    checkout.run_cdg(&format!("revert {repeat}"));
    assert_eq!(checkout.read_file("auth.py"), "pass\n");
}

#[test]
fn a_revert_restores_paths_and_modes_but_not_what_git_wrote() {
    let checkout = Checkout::create_repository();
    checkout.run_shell(
        "seq 20 > moved.txt; echo gone > gone.txt; printf '\\377a' > a.bin; git add .; git commit -qm files
         git switch -qc team; echo team > team.txt; git add .; git commit -qm team; git switch -q -",
    );
    checkout.init_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("tidy");
    agent.run_shell("t1", "git merge -q team");
    agent.run_shell("t2", "mv moved.txt new.txt; rm gone.txt; echo x > made.txt; chmod +x tax.py; printf '\\377b' > a.bin");
    agent.submit_prompt("extend");
    agent.run_edit("t3", "new.txt", "20\n", "20\n21\n");
    agent.run_edit("t4", "made.txt", "x", "y");
    let prompt = find_prompt(&checkout, "tidy");
    let output = checkout.run_steps(&format!("! cdg revert {prompt}"));
    assert!(
        output.contains("conflict: made.txt: the new file has changed"),
        "{output}"
    );
    checkout.run_cdg(&format!(
        "revert {} made.txt",
        find_prompt(&checkout, "extend")
    ));
    checkout.run_cdg(&format!("revert {prompt}"));
    assert_eq!(checkout.run_git("status --short").trim(), "M moved.txt");
    assert!(checkout.read_file("moved.txt").ends_with("20\n21\n"));
    assert_eq!(checkout.read_file("team.txt"), "team\n");
}

#[test]
fn an_id_works_in_the_next_thread_and_in_another_clone() {
    let (_cluster, upstream) = start_project(1);
    let original = upstream.read_file("tax.py");
    let task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    let prompt = find_prompt(&task, "add retry");
    squash_task(&upstream, &task);
    let read_text = |result: Value| result["messages"][0]["text"].clone();
    assert_eq!(
        read_text(upstream.run_json(&format!("show {prompt} --thread shop/retry"))),
        "add retry"
    );

    let link = upstream.run_json(&format!("show {prompt} --thread shop/retry"))["link"].to_string();
    assert!(!link.contains(cdg_web::DEFAULT_ADDRESS), "{link}");

    task.run_cdg("init --thread shop/next");
    upstream.run_cdg("init --thread shop/other");
    assert_eq!(
        read_text(task.run_json(&format!("show {prompt}"))),
        "add retry"
    );
    assert!(
        upstream
            .run_failing(&format!("revert {prompt}"))
            .contains("--thread")
    );
    assert!(
        upstream
            .run_failing(&format!("revert {prompt} --thread shop/absent"))
            .contains("does not exist")
    );
    for (checkout, options) in [(&task, ""), (&upstream, " --thread shop/retry")] {
        checkout.run_cdg(&format!("revert {prompt}{options}"));
        assert_eq!(checkout.read_file("tax.py"), original);
    }
}

#[test]
fn a_thread_resumes_from_the_branch_of_its_latest_prompt() {
    let (_cluster, origin) = create_origin();
    origin.init_thread();
    let agent = origin.start_agent("claude");
    agent.submit_prompt("plan");
    origin.run_git("switch -qc feature");
    agent.submit_prompt("raise");
    agent.run_edit("t1", "tax.py", "7", "9");
    origin.run_cdg("sync");
    let outside = origin.get_sibling("");
    assert!(
        outside
            .run_failing(&format!("resume {THREAD} resumed --from absent"))
            .contains("absent")
    );
    for (arguments, rate) in [("resumed", "9"), ("earlier --from main", "7")] {
        outside.run_cdg(&format!("resume {THREAD} {arguments}"));
        let resumed = origin.get_sibling(arguments.split(' ').next().unwrap());
        assert!(resumed.read_file("tax.py").contains(rate), "{arguments}");
    }
}

#[test]
fn a_resumed_thread_gives_each_conversation_its_messages_and_stays_on_a_fork() {
    let (_cluster, origin) = create_origin();
    origin.init_thread();
    let agent = origin.start_agent("claude");
    agent.submit_prompt("the codeword is\nheron");
    agent.run_edit("t1", "tax.py", "7", "9");
    origin.run_cdg("sync");
    origin.run_shell("mkdir -p ~/.copilot ~/.gemini ~/.config/opencode");
    let outside = origin.get_sibling("");
    assert!(
        outside
            .run_failing(&format!("resume {THREAD} resumed -b main"))
            .contains("main")
    );
    outside.run_cdg(&format!("resume {THREAD} resumed -b continued"));
    let resumed = origin.get_sibling("resumed");
    assert!(
        resumed
            .read_file(".claude/settings.local.json")
            .contains("hook claude")
    );

    let send_prompt = |session: &str| {
        let event = json!({ "version": 1, "agent": "robot", "session": session, "event": "prompt", "text": "go on" });
        resumed.run_steps(&format!("echo '{event}' | cdg hook generic"))
    };
    for session in ["first", "second"] {
        let output: Value = send_prompt(session).parse().unwrap();
        let context = output["context"].as_str().unwrap();
        let positions = [r"is\nheron", "new_string: 9"].map(|text| context.find(text).unwrap());
        assert!(positions.is_sorted(), "{context}");
        assert_eq!(send_prompt(session), "");
    }
    resumed.replace_text("tax.py", "9", "11");
    resumed.run_cdg("sync");
    origin.run_cdg("sync");
    assert!(!origin.read_file("tax.py").contains("11"));
    origin.run_cdg("merge continued");
    assert!(origin.read_file("tax.py").contains("11"));
    for name in [".claude", ".github", ".gemini", ".opencode"] {
        assert!(resumed.root.join(name).exists() && !origin.root.join(name).exists());
    }
}
