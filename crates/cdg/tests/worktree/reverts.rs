//! `cdg revert`, `cdg resume`, and the IDs of other threads.

use serde_json::{Value, json};

use crate::fixture::{Checkout, THREAD};
use crate::line_blame::run_prompts;
use crate::owners::create_origin;
use crate::project_index::{RETRY_SOURCE, run_task, squash_task, start_project};

fn find_prompt(checkout: &Checkout, text: &str) -> String {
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
        output.contains("conflict: auth.py:2: another call"),
        "{output}"
    );
    for text in ["extend", "remove", "add"] {
        checkout.run_cdg(&format!("revert {}", find_prompt(&checkout, text)));
    }
    assert_eq!(checkout.read_file("auth.py"), "import a\nrun()\n");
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
