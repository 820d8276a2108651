//! Search, and blame in git clones, through the project index of a real cluster.

use std::io::{BufRead, BufReader};
use std::process::Stdio;

use cdg_testkit::{Cluster, DEFAULT_TIMEOUT, post_json, search_files, wait_until};
use serde_json::{Value, json};

use crate::fixture::{BINARY, Checkout, TAX_SOURCE};

pub const RETRY_SOURCE: &str =
    "def retry(request):\n    attempt_count = 3\n\n    return send(request, attempt_count)\n";

pub fn start_project(node_count: usize) -> (Cluster, Checkout) {
    let (cluster, mut upstream) = (
        Cluster::start(BINARY, node_count).unwrap(),
        Checkout::create_repository(),
    );
    upstream.endpoint = Some(cluster.get_endpoint().with_variable("CDG_PROJECT", "shop"));
    (cluster, upstream)
}

/// In a new clone and thread, an agent puts `text` at the start of `tax.py`. The result is committed.
pub fn run_task(upstream: &Checkout, thread: &str, prompt: &str, text: &str) -> Checkout {
    let checkout = upstream.clone_repository(&thread.replace('/', "-"), "--quiet");
    checkout.run_cdg(&format!("init --thread {thread}"));
    let agent = checkout.start_agent("claude");
    agent.submit_prompt(prompt);
    let first_line = TAX_SOURCE.lines().next().unwrap();
    agent.run_edit("t1", "tax.py", first_line, &format!("{text}{first_line}"));
    checkout.run_cdg("sync");
    checkout.commit_all();
    checkout
}

pub fn squash_task(upstream: &Checkout, task: &Checkout) {
    upstream.run_git(&format!("fetch {}", task.root.display()));
    upstream.run_git("merge --squash FETCH_HEAD");
    upstream.commit_all();
}

pub fn wait_until_indexed(checkout: &Checkout) {
    let complete = json!({"missing_shards": [], "pending_thread_count": 0});
    let probe = || (checkout.run_json("search")["coverage"] == complete).then_some(());
    wait_until("the index is complete", 2 * DEFAULT_TIMEOUT, probe).unwrap();
}

pub fn list_values(array: &Value, field: &str) -> Vec<String> {
    array
        .as_array()
        .unwrap()
        .iter()
        .map(|item| item[field].as_str().unwrap().to_owned())
        .collect()
}

fn search_prompts(checkout: &Checkout, arguments: &str) -> Vec<String> {
    list_values(
        &checkout.run_json(&format!("search {arguments}"))["prompts"],
        "text",
    )
}

#[track_caller]
fn assert_prompt(checkout: &Checkout, location: &str, prompt: &str, certainty: &str) {
    let blame = checkout.get_blame(location);
    let messages = list_values(&blame["messages"], "text");
    assert_eq!(
        (
            messages.last().map(String::as_str),
            blame["certainty"].as_str()
        ),
        (Some(prompt), Some(certainty)),
        "{blame}"
    );
}

#[track_caller]
fn assert_not_recorded(checkout: &Checkout, location: &str) {
    let output = checkout.run_cdg(&format!("blame {location}"));
    assert!(output.contains("not recorded"), "{output}");
}

#[test]
fn a_plain_clone_finds_the_prompt_through_a_squash_later_edits_and_a_rename() {
    let (_cluster, upstream) = start_project(1);
    // Enough files that the index downloads only the edited one.
    (0..100).for_each(|index| upstream.write_file(&format!("{index}.txt"), index.to_string()));
    upstream.commit_all();
    let task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    run_task(
        &upstream,
        "shop/decoy",
        "add another retry",
        &RETRY_SOURCE.replace('3', "4"),
    );
    squash_task(&upstream, &task);
    wait_until_indexed(&upstream);
    assert_prompt(&upstream, "tax.py:2:5", "add retry", "inferred");
    assert_prompt(&upstream, "tax.py:3", "add retry", "inferred");
    for field in ["delta", "author", "relayed_by", "thread", "messages"] {
        assert_eq!(
            upstream.get_blame("tax.py:2:5")[field],
            task.get_blame("tax.py:2:5")[field]
        );
    }
    assert_not_recorded(&upstream, "tax.py:5:1");
    upstream.write_file("untracked.py", RETRY_SOURCE);
    assert_not_recorded(&upstream, "untracked.py:1");
    upstream.run_shell("rm untracked.py");

    upstream.replace_text("tax.py", "= 3", "= 10");
    assert_not_recorded(&upstream, "tax.py:2:21");
    assert_prompt(&upstream, "tax.py:2:5", "add retry", "inferred");
    upstream.commit_all();
    upstream.run_git("mv tax.py prix-é.py");
    upstream.commit_all();
    let clone = upstream.clone_repository("reader", "--quiet -c core.autocrlf=true");
    assert_not_recorded(&clone, "prix-é.py:2:21");
    assert_not_recorded(&clone, "prix-é.py:2");
    assert_prompt(&clone, "prix-é.py:2:5", "add retry", "inferred");
    assert_prompt(
        &clone,
        "tax.py:2:21 --revision HEAD~2",
        "add retry",
        "inferred",
    );
    let listing = clone.run_cdg("blame prix-é.py");
    assert!(
        listing.starts_with("[1] inferred") && listing.contains("[1] shop/retry"),
        "{listing}"
    );

    clone.run_cdg("init --thread shop/next");
    clone.replace_text("prix-é.py", "def retry", "import os\r\ndef retry");
    assert_prompt(&clone, "prix-é.py:3:5", "add retry", "inferred");
    assert_eq!(clone.get_blame("prix-é.py:3:21")["author"], "git");
    let file = clone.get_blame("prix-é.py");
    assert_eq!(
        list_values(&file["lines"], "thread")[..3],
        ["shop/next", "shop/retry", "shop/retry"]
    );
    assert!(list_values(&file["ancestors"], "text").contains(&"add retry".to_owned()));
}

#[test]
fn a_merge_that_changes_the_file_is_inferred_and_equal_threads_are_candidates() {
    let (_cluster, upstream) = start_project(1);
    let task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    run_task(
        &upstream,
        "shop/changed",
        "decoy",
        &RETRY_SOURCE.replace('3', "4"),
    );
    run_task(
        &upstream,
        "shop/longer",
        "decoy",
        &format!("{RETRY_SOURCE}retry(None)\n"),
    );
    run_task(&upstream, "shop/twin", "add the same retry", RETRY_SOURCE);
    upstream.write_file("tax.py", format!("{TAX_SOURCE}# A teammate's line.\n"));
    upstream.commit_all();
    squash_task(&upstream, &task);
    wait_until_indexed(&upstream);
    let blame = upstream.get_blame("tax.py:1:5");
    assert_eq!(
        (&blame["certainty"], &blame["messages"]),
        (&json!("unknown"), &json!([]))
    );
    assert_eq!(
        list_values(&blame["candidates"], "thread"),
        ["shop/retry", "shop/twin"]
    );

    upstream.run_cdg("threads delete shop/twin --yes");
    assert_prompt(&upstream, "tax.py:1:5", "add retry", "inferred");
    assert_not_recorded(
        &upstream,
        &format!("tax.py:{}", upstream.read_file("tax.py").lines().count()),
    );
}

#[test]
fn uncommitted_lines_of_the_merged_thread_do_not_link_its_commit_to_a_similar_thread() {
    let (_cluster, upstream) = start_project(1);
    let committed = format!("{RETRY_SOURCE}n = 1\n");
    run_task(
        &upstream,
        "shop/decoy",
        "decoy",
        &committed.replace('1', "2"),
    );
    // The commit has more than two thirds of what `short` wrote, and less of what `long` wrote.
    for (thread, line_count) in [("shop/short", 2), ("shop/long", 20)] {
        let text = committed.clone() + &"print(request)\n".repeat(line_count);
        run_task(&upstream, thread, "add retry", &text);
    }
    upstream.write_file("tax.py", format!("{committed}{TAX_SOURCE}"));
    upstream.commit_all();
    wait_until_indexed(&upstream);
    let assert_candidates = |expected: [&str; 2]| {
        let blame = upstream.get_blame("tax.py:1:5");
        assert_eq!(blame["messages"], json!([]), "{blame}");
        assert_eq!(list_values(&blame["candidates"], "thread"), expected);
    };
    assert_candidates(["shop/decoy", "shop/short"]);
    assert_prompt(&upstream, "tax.py:5:5", "add retry", "inferred");

    upstream.run_cdg("threads delete shop/short --yes");
    assert_candidates(["shop/decoy", "shop/long"]);
    assert_not_recorded(&upstream, "tax.py:5:5");
}

#[test]
fn old_text_that_only_one_of_two_equal_threads_rewrote_is_not_linked() {
    let (_cluster, upstream) = start_project(1);
    let first_line = TAX_SOURCE.lines().next().unwrap();
    let text = format!("{RETRY_SOURCE}async ");
    let task = run_task(&upstream, "shop/retry", "add retry", &text);
    let decoy = upstream.clone_repository("decoy", "--quiet");
    decoy.replace_text("tax.py", first_line, "PLACEHOLDER");
    decoy.commit_all();
    decoy.run_cdg("init --thread shop/decoy");
    let agent = decoy.start_agent("claude");
    agent.submit_prompt("decoy");
    agent.run_edit(
        "t1",
        "tax.py",
        "PLACEHOLDER",
        &format!("{text}{first_line}"),
    );
    decoy.run_cdg("sync");
    squash_task(&upstream, &task);
    wait_until_indexed(&upstream);
    let blame = upstream.get_blame("tax.py:5:1");
    assert_eq!(
        list_values(&blame["candidates"], "thread"),
        ["shop/decoy", "shop/retry"]
    );
    assert_not_recorded(&upstream, "tax.py:5:7");
}

#[test]
fn a_repeated_line_does_not_link_reformatted_text_to_a_similar_thread() {
    let (_cluster, upstream) = start_project(1);
    let text = "# ---\n# Retries\n# ---\n\nmax_attempt_count=3\n";
    let task = run_task(&upstream, "shop/retry", "add retry", text);
    run_task(&upstream, "shop/decoy", "decoy", &format!("#{text}"));
    squash_task(&upstream, &task);
    upstream.write_file("tax.py", text.replace('=', " = "));
    upstream.commit_all();
    wait_until_indexed(&upstream);
    assert_prompt(&upstream, "tax.py:5:1", "add retry", "inferred");
}

#[test]
fn unrecorded_text_is_not_linked_to_a_similar_or_a_later_thread() {
    let (_cluster, upstream) = start_project(1);
    run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    wait_until_indexed(&upstream);
    upstream.write_file(
        "tax.py",
        format!("def retry(request):\n    raise Timeout\n{TAX_SOURCE}"),
    );
    upstream.commit_all();
    assert_not_recorded(&upstream, "tax.py:1:5");

    // A thread that starts after a commit cannot have written it, whatever the dates.
    upstream.write_file("tax.py", format!("LIMIT = load_limit()\n{TAX_SOURCE}"));
    upstream.run_shell("GIT_COMMITTER_DATE='2020-01-01T00:00:00Z' git commit -qam old");
    upstream.write_file("tax.py", TAX_SOURCE);
    upstream.commit_all();
    run_task(&upstream, "shop/later", "again", "LIMIT = load_limit()\n");
    wait_until_indexed(&upstream);
    assert_not_recorded(&upstream, "tax.py:1:5 --revision HEAD~");
}

#[test]
fn only_a_recorded_commit_is_exact_and_its_date_does_not_matter() {
    let (_cluster, upstream) = start_project(1);
    let task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    task.run_cdg("sync");
    wait_until_indexed(&upstream);
    let reader = task.clone_repository("reader", "--quiet");
    assert_prompt(&reader, "tax.py:1:5", "add retry", "exact");
    reader.run_shell("GIT_COMMITTER_DATE='2020-01-01T00:00:00Z' git commit -q --amend -m old");
    assert_prompt(&reader, "tax.py:1:5", "add retry", "inferred");
}

#[test]
fn a_reviewers_change_leaves_the_other_lines_linked() {
    const LINES: [&str; 3] = [
        "def compute_backoff(attempt, base_delay):\n",
        "    jitter_factor = attempt * 0.25\n",
        "    return base_delay * (2 ** attempt) + jitter_factor\n",
    ];
    let [first, second, third] = LINES;
    for (written, reviewed) in [
        (LINES.concat(), LINES.concat().replace("25", "75")),
        (LINES.concat(), [first, third].concat()),
        (
            LINES.concat(),
            [first, "    # Why\n", second, "    log()\n", third].concat(),
        ),
        (
            [first, third].concat(),
            [first, &third.replace('2', "3")].concat(),
        ),
    ] {
        let (_cluster, upstream) = start_project(1);
        run_task(&upstream, "shop/backoff", "add backoff", &written);
        upstream.write_file("tax.py", format!("{reviewed}{TAX_SOURCE}"));
        upstream.commit_all();
        wait_until_indexed(&upstream);
        for (line, number) in reviewed.split_inclusive('\n').zip(1..) {
            let location = format!("tax.py:{number}");
            match written.contains(line) {
                true => assert_prompt(&upstream, &location, "add backoff", "inferred"),
                false => assert_not_recorded(&upstream, &location),
            }
        }
    }
}

#[test]
fn a_clone_blames_a_line_on_a_deletion_but_not_on_whitespace() {
    let (_cluster, upstream) = start_project(1);
    squash_task(
        &upstream,
        &run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE),
    );
    let task = upstream.clone_repository("shorten", "--quiet");
    task.run_cdg("init --thread shop/shorten");
    let agent = task.start_agent("claude");
    agent.submit_prompt("drop the count");
    agent.run_edit("t1", "tax.py", ", attempt_count)", ")");
    task.run_cdg("sync");
    task.commit_all();
    squash_task(&upstream, &task);
    upstream.run_shell(r"sed -i 's/^    /\t/; s/retry(request)/retry( request )/' tax.py");
    upstream.commit_all();
    wait_until_indexed(&upstream);
    for (location, prompt) in [
        ("1", "add retry"),
        ("2", "add retry"),
        ("4:2", "add retry"),
        ("4", "drop the count"),
    ] {
        assert_prompt(&upstream, &format!("tax.py:{location}"), prompt, "inferred");
    }
    assert_eq!(upstream.get_blame("tax.py:4")["deleted"], true);
    upstream.replace_text("tax.py", "( request )", "()");
    upstream.commit_all();
    assert_not_recorded(&upstream, "tax.py:1");
}

#[test]
fn a_clone_blames_a_deletion_from_a_line_that_the_same_commit_adds() {
    let (_cluster, upstream) = start_project(1);
    let task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    let agent = task.start_agent("claude");
    agent.submit_prompt("drop the count");
    agent.run_edit("t2", "tax.py", ", attempt_count)", ")");
    task.commit_all();
    task.run_cdg("sync");
    squash_task(&upstream, &task);
    wait_until_indexed(&upstream);
    for (location, prompt) in [
        ("1", "add retry"),
        ("4:5", "add retry"),
        ("4", "drop the count"),
    ] {
        assert_prompt(&upstream, &format!("tax.py:{location}"), prompt, "inferred");
    }
    assert_eq!(upstream.get_blame("tax.py:4")["deleted"], true);
}

#[test]
fn a_similar_thread_that_pulls_the_commit_is_no_candidate() {
    let (_cluster, upstream) = start_project(1);
    let task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    let decoy = run_task(
        &upstream,
        "shop/decoy",
        "decoy",
        &RETRY_SOURCE.replace('3', "4"),
    );
    squash_task(&upstream, &task);
    decoy.run_shell("git fetch -q && git reset -q --hard origin/main");
    decoy.run_cdg("sync");
    wait_until_indexed(&upstream);
    assert_prompt(&upstream, "tax.py:1:5", "add retry", "inferred");
}

#[test]
fn a_line_from_another_thread_has_the_cause_of_its_newest_character() {
    let (_cluster, upstream) = start_project(1);
    let task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    // Each command has another random actor.
    for (old, new) in [
        ("def retry", "def resend"),
        ("= 3", "= limit"),
        ("return send", "return post"),
    ] {
        task.replace_text("tax.py", old, new);
        task.run_cdg("sync");
    }
    task.commit_all();
    squash_task(&upstream, &task);
    wait_until_indexed(&upstream);
    let list_messages = |checkout: &Checkout| {
        list_values(&checkout.get_blame("tax.py")["lines"], "message")[..4].to_vec()
    };
    let expected = list_messages(&task);
    for (checkout, thread) in [(&task, "shop/local"), (&upstream, "shop/remote")] {
        checkout.run_cdg(&format!("init --thread {thread}"));
        assert_eq!(list_messages(checkout), expected, "{thread}");
    }
}

#[test]
fn unrecorded_text_that_a_later_thread_restores_has_the_cause_of_that_edit() {
    let (_cluster, upstream) = start_project(1);
    upstream.write_file("tax.py", format!("{RETRY_SOURCE}END = 1\n"));
    upstream.commit_all();
    let task = upstream.clone_repository("task", "--quiet");
    let texts = [&format!("{RETRY_SOURCE}END"), "END"];
    for (index, prompt) in ["remove", "restore"].into_iter().enumerate() {
        task.run_cdg(&format!("init --thread shop/{prompt}"));
        let agent = task.start_agent("claude");
        agent.submit_prompt(prompt);
        agent.run_edit(prompt, "tax.py", texts[index], texts[1 - index]);
        task.commit_all();
        task.run_cdg("sync");
    }
    wait_until_indexed(&upstream);
    assert_prompt(
        &task.clone_repository("reader", "--quiet"),
        "tax.py:2:5",
        "restore",
        "exact",
    );
}

#[test]
fn the_viewer_of_a_node_traces_text_from_a_later_pull() {
    let (cluster, upstream) = start_project(1);
    let reader = upstream.clone_repository("reader", "--quiet");
    reader.run_cdg("init --thread shop/reader");
    let task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    let agent = task.start_agent("claude");
    agent.submit_prompt("raise the rate");
    agent.run_edit("t2", "tax.py", "7", "9");
    task.run_cdg("sync");
    task.commit_all();
    squash_task(&upstream, &task);
    reader.run_git("pull --quiet");
    reader.run_cdg("sync");
    wait_until_indexed(&upstream);
    let (text, version) = (
        reader.read_file("tax.py"),
        reader.open_replica().get_head().unwrap(),
    );
    for (pattern, prompt) in [("attempt_count", "add retry"), ("9", "raise the rate")] {
        let query = json!({
            "thread": "shop/reader", "method": "trace_range", "version": version,
            "path": "tax.py", "offset": text.find(pattern), "length": 1,
        });
        let address = cluster.get_node(0).http_address;
        let response = post_json(
            &address,
            "/api/query",
            &cluster.get_endpoint().token,
            &query,
        )
        .unwrap();
        assert!(response.body.contains(prompt), "{}", response.body);
    }
}

#[test]
fn the_index_follows_origins_into_a_thread_that_took_a_free_name() {
    let (_cluster, upstream) = start_project(1);
    run_task(&upstream, "shop/retry", "unrelated", "# unrelated\n");
    let task = upstream.clone_repository("task", "--quiet");
    task.run_git("commit -q --allow-empty -m unrelated");
    task.run_cdg("init --thread shop/retry");
    let agent = task.start_agent("claude");
    agent.submit_prompt("add retry");
    agent.run_edit(
        "t1",
        "tax.py",
        "RATE = 7",
        &format!("{RETRY_SOURCE}RATE = 7"),
    );
    task.run_cdg("init --thread shop/next");
    task.replace_text("tax.py", "7", "9");
    let name = task.run_json("sync")["previous_threads"][0]["thread"].take();
    assert_ne!(name, "shop/retry");
    task.commit_all();
    squash_task(&upstream, &task);
    wait_until_indexed(&upstream);
    assert_prompt(&upstream, "tax.py:2:5", "add retry", "inferred");
    assert_eq!(upstream.get_blame("tax.py:2:5")["thread"], name);
}

#[test]
fn the_local_viewer_searches_the_project_of_the_environment() {
    let (_cluster, upstream) = start_project(1);
    squash_task(
        &upstream,
        &run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE),
    );
    wait_until_indexed(&upstream);
    upstream.run_cdg("init --thread review");
    let query = json!({
        "thread": "review", "method": "trace_range", "version": upstream.open_replica().get_head().unwrap(),
        "path": "tax.py", "offset": 4, "length": 1,
    });
    let mut command = upstream.create_command(BINARY, "web --port=0");
    let (mut viewer, mut url) = (
        command.stdout(Stdio::piped()).spawn().unwrap(),
        String::new(),
    );
    BufReader::new(viewer.stdout.as_mut().unwrap())
        .read_line(&mut url)
        .unwrap();
    let parts = Vec::from_iter(url.split(['/', '#', '&', '\n']));
    let token = parts.iter().find_map(|part| part.strip_prefix("token="));
    let response = post_json(parts[2], "/api/query", token.unwrap_or_default(), &query);
    viewer.kill().unwrap();
    viewer.wait().unwrap();
    assert!(response.unwrap().body.contains("add retry"));
}

#[test]
fn a_thread_that_cannot_be_indexed_has_a_metric_until_it_is_deleted() {
    let (cluster, upstream) = start_project(1);
    wait_until_indexed(&upstream);
    // The worker leaves this file after the thread has crashed it twice.
    let attempt = format!("index/attempts/{}", cdg_index::hash_content("shop/retry"));
    std::fs::write(cluster.get_node(0).data_dir.join(attempt), [0; 2]).unwrap();
    run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    let wait_for_count = |count| {
        let names = ["cdg_index_pending_threads", "cdg_index_failed_threads"];
        let probe =
            || (names.map(|name| cluster.get_metric(0, name)) == [Some(count); 2]).then_some(());
        wait_until("the metrics have the count", DEFAULT_TIMEOUT, probe).unwrap();
    };
    wait_for_count(1);
    upstream.run_cdg("threads delete shop/retry --yes");
    wait_for_count(0);
}

#[test]
fn search_applies_filters_and_project_roles() {
    let (cluster, upstream) = start_project(1);
    run_task(
        &upstream,
        "payroll/rates",
        "Raise the salary limit",
        "LIMIT = 9\n",
    );
    let task = run_task(&upstream, "shop/retry", "Add a retry limit", RETRY_SOURCE);
    task.run_git("switch -c documentation");
    let agent = task.start_agent("claude");
    agent.submit_prompt("Describe it: 重试次数");
    agent.run_shell("t2", "mkdir docs && echo text > docs/retry.md");
    task.run_cdg("sync");
    wait_until_indexed(&upstream);
    for (arguments, expected) in [
        (
            "LIMIT",
            &["Add a retry limit", "Raise the salary limit"][..],
        ),
        ("limit retry", &["Add a retry limit"]),
        ("次数", &["Describe it: 重试次数"]),
        ("--path docs/", &["Describe it: 重试次数"]),
        (
            "--path tax.py --prefix shop/ --author joelle --since 1d",
            &["Add a retry limit"],
        ),
        ("limit --git-branch documentation", &["Add a retry limit"]),
        ("salary --git-branch main", &["Raise the salary limit"]),
        ("--author nobody", &[]),
        ("--until 2020-01-01", &[]),
        ("?", &[]),
    ] {
        assert_eq!(
            search_prompts(&upstream, arguments),
            expected,
            "{arguments}"
        );
    }
    let list_titles = |checkout: &Checkout, arguments: &str| {
        list_values(
            &checkout.run_json(&format!("threads {arguments}"))["threads"],
            "title",
        )
    };
    assert_eq!(
        list_titles(&upstream, ""),
        ["Raise the salary limit", "Add a retry limit"]
    );
    assert_eq!(
        list_titles(&upstream, "--search describe"),
        ["Add a retry limit"]
    );

    let token = upstream.run_json("token create --user reader --role shop=read")["token"].take();
    let mut reader = upstream.clone();
    reader.endpoint = Some(cluster.get_endpoint().with_token(token.as_str().unwrap()));
    assert_eq!(search_prompts(&reader, "limit"), ["Add a retry limit"]);
    assert_eq!(
        list_titles(&reader, "--search limit"),
        ["Add a retry limit"]
    );
    assert!(
        reader
            .run_failing("blame tax.py:1 --project payroll")
            .contains("role")
    );
}

#[test]
fn the_index_obeys_erasures_and_survives_lost_and_damaged_nodes() {
    let (cluster, upstream) = start_project(3);
    let task = run_task(
        &upstream,
        "shop/retry",
        "use zq81kx7vw3 to retry",
        RETRY_SOURCE,
    );
    run_task(&upstream, "shop/draft", "drop yh52mq9jd4", "LIMIT = 9\n");
    let secrets = ["zq81kx7vw3", "yh52mq9jd4"];
    let wait_for_secret_count = |count: usize| {
        let has_count = |node| {
            search_files(
                &cluster.get_node(node).data_dir.join("index/records-3"),
                &secrets,
            )
            .len()
                == count
        };
        wait_until(
            "every index has the expected secrets",
            2 * DEFAULT_TIMEOUT,
            || (0..3).all(has_count).then_some(()),
        )
        .unwrap();
    };
    wait_for_secret_count(2);
    wait_until_indexed(&upstream);

    let host = cluster.find_host("shop/retry").unwrap();
    cluster.kill_node(host).unwrap();
    wait_until_indexed(&upstream);
    assert_eq!(search_prompts(&upstream, secrets[0]).len(), 1);
    task.run_cdg(&format!("redact --text {}", secrets[0]));
    upstream.run_cdg("threads delete shop/draft --yes");
    for secret in secrets {
        assert_eq!(search_prompts(&upstream, secret), [""; 0]);
    }
    cluster.restart_node(host).unwrap();
    wait_for_secret_count(0);

    for node in 0..3 {
        cluster.kill_node(node).unwrap();
        std::fs::write(
            cluster
                .get_node(node)
                .data_dir
                .join("index/records-3/meta.json"),
            "{",
        )
        .unwrap();
        cluster.restart_node(node).unwrap();
    }
    cluster.wait_until_healthy().unwrap();
    wait_until_indexed(&upstream);
    assert_eq!(search_prompts(&upstream, "retry").len(), 1);
    wait_for_secret_count(0);
}

#[test]
fn a_squash_leads_to_a_thread_whose_lines_are_not_among_the_longest() {
    let (_cluster, upstream) = start_project(1);
    let first = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    let lines =
        (0..70).map(|index| format!("REGION_{index} = load_rate('the region number {index}')\n"));
    let second = run_task(
        &first,
        "shop/regions",
        "add regions",
        &String::from_iter(lines),
    );
    squash_task(&upstream, &second);
    wait_until_indexed(&upstream);
    assert_prompt(&upstream, "tax.py:2:5", "add retry", "inferred");
    assert_prompt(&upstream, "tax.py:5:1", "add regions", "inferred");
}

#[test]
fn a_clone_finds_an_edit_that_is_scanned_after_its_commit() {
    let (_cluster, upstream) = start_project(1);
    let task = upstream.clone_repository("task", "--quiet");
    task.run_cdg("init --thread shop/rate");
    let agent = task.start_agent("claude");
    agent.submit_prompt("use the regional rate");
    // Commit times have a resolution of 1 s.
    agent.run_shell(
        "t1",
        "sed -i 's/7/load_rate()/' tax.py; git commit -qam rate; sleep 1.1",
    );
    task.run_cdg("sync");
    upstream.run_git("pull -q ../task");
    wait_until_indexed(&upstream);
    assert_prompt(&upstream, "tax.py:1:8", "use the regional rate", "inferred");
}

#[test]
fn search_finds_a_git_branch_on_which_a_thread_only_committed() {
    let (_cluster, checkout) = start_project(1);
    checkout.init_thread();
    let agent = checkout.start_agent("claude");
    agent.submit_prompt("raise the rate");
    agent.run_edit("t1", "tax.py", "7", "9");
    agent.run_shell("t2", "git switch -qc feature; git commit -qam rate");
    checkout.run_cdg("sync");
    wait_until_indexed(&checkout);
    assert_eq!(
        search_prompts(&checkout, "--git-branch feature"),
        ["raise the rate"]
    );
}
