//! `cdg review` and `cdg log -L`.

use pulldown_cmark::{Event, Parser, Tag};
use serde_json::json;

use crate::fixture::Checkout;
use crate::line_blame::run_prompts;
use crate::project_index::{
    RETRY_SOURCE, list_values, run_task, squash_task, start_project, wait_until_indexed,
};

fn list_range_prompts(checkout: &Checkout, range: &str) -> Vec<String> {
    list_values(
        &checkout.run_json(&format!("log -L {range}"))["prompts"],
        "text",
    )
}

#[test]
fn a_plain_clone_maps_each_hunk_to_its_prompts() {
    let (cluster, upstream) = start_project(1);
    upstream.write_file(
        "auth.py",
        "allowed = is_admin and is_active\n\n\nguard()\nrun()\n",
    );
    upstream.write_file("old.txt", "moved\n");
    upstream.write_file("gone.txt", "removed\n");
    let base = upstream.commit_all();
    let task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    let agent = task.start_agent("claude");
    agent.submit_prompt("loosen");
    agent.run_edit("t2", "auth.py", "is_admin and ", "");
    agent.run_edit("t3", "auth.py", "guard()\n", "");
    agent.run_edit("t4", "tax.py", "= 3", "= 5");
    task.run_cdg("sync");
    task.commit_all();
    squash_task(&upstream, &task);
    upstream.run_shell(
        r"git mv old.txt new.txt; git rm -q gone.txt; printf 'a\0' > a.bin; echo by hand > z.txt",
    );
    upstream.commit_all();
    wait_until_indexed(&upstream);

    let review = upstream.run_json(&format!("review {base}..HEAD"));
    assert_eq!(
        list_values(&review["prompts"], "text"),
        ["loosen", "add retry"]
    );
    let link = review["prompts"][0]["link"].as_str().unwrap();
    assert!(
        link.starts_with(&format!(
            "http://{}/#thread=shop%2Fretry",
            cluster.get_node(0).http_address
        )),
        "{link}"
    );
    let text = upstream.run_cdg(&format!("review {base}"));
    let expected = "a.bin (binary)\nauth.py (modified)\n  line 1: [1] (inferred cause)\n  before line 4: removed 1 line\n\
        gone.txt (deleted)\nnew.txt (renamed from old.txt)\ntax.py (modified)\n  lines 1-4: [1] (inferred cause), [2] (inferred cause)\n\
        z.txt (added)\n  line 1: not recorded\n\n";
    assert!(text.starts_with(expected), "{text}");
    assert_eq!(
        upstream.run_json("review HEAD~1...HEAD")["prompts"],
        json!([])
    );
    assert!(
        upstream
            .run_failing("review missing..HEAD")
            .contains("unknown git revision")
    );
    assert_eq!(
        list_range_prompts(&upstream, "1,4:tax.py"),
        ["loosen", "add retry"]
    );
    assert_eq!(list_range_prompts(&upstream, "4,+1:tax.py"), ["add retry"]);
}

#[test]
fn a_review_lists_every_deletion_from_a_line_since_its_base() {
    const OTHER_LINES: &str = "first_statement()\nsecond_statement()\nthird_statement()\n";
    let (_cluster, upstream) = start_project(1);
    let line = "response = requests.get(url, stream=True, timeout=seconds, verify=True)\n";
    upstream.write_file("client.py", format!("{line}{OTHER_LINES}"));
    let mut commits = vec![upstream.commit_all()];
    let task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    let agent = task.start_agent("claude");
    let run_edit = |prompt: &str, old: &str, new: &str| {
        agent.submit_prompt(prompt);
        agent.run_edit(prompt, "client.py", old, new);
    };
    run_edit("stream", ", stream=True", "");
    run_edit("rename", "requests", "session");
    commits.push(task.commit_all());
    run_edit("verify", ", verify=True", "");
    let line = "response = session.get(url, timeout=seconds)\n";
    run_edit(
        "move",
        &format!("{line}{OTHER_LINES}"),
        &format!("{OTHER_LINES}{line}"),
    );
    run_edit("reply", "response", "reply");
    task.commit_all();
    task.run_cdg("sync");
    wait_until_indexed(&upstream);
    let list_prompts = |base: &str| {
        let review = task.run_json(&format!("review {base}..HEAD"));
        let mut prompts = list_values(&review["prompts"], "text");
        prompts.retain(|prompt| ["stream", "verify"].contains(&prompt.as_str()));
        prompts.sort();
        prompts
    };
    assert_eq!(list_prompts(&commits[0]), ["stream", "verify"]);
    assert_eq!(list_prompts(&commits[1]), ["verify"]);
}

#[test]
fn prompts_and_paths_stay_text_in_markdown() {
    let (_cluster, upstream) = start_project(1);
    let prompt = "```\n````\n<img src=x> [link](http://example.invalid)\r~~~\n# @all\n[1]: http://example.invalid";
    let task = run_task(&upstream, "shop/`[a](b)>", prompt, RETRY_SOURCE);
    task.write_file("`<b>\n# [a](b).txt", "text\n");
    task.commit_all();
    wait_until_indexed(&upstream);
    let markdown = task.run_cdg("review origin/HEAD --format markdown");
    let (mut links, mut heading_count, mut block_count) = (Vec::new(), 0, 0);
    for event in Parser::new(&markdown) {
        match event {
            Event::Start(Tag::Link { dest_url, .. }) => links.push(dest_url),
            Event::Start(Tag::Heading { .. }) => heading_count += 1,
            Event::Start(Tag::CodeBlock(_)) => block_count += 1,
            Event::Html(_) | Event::InlineHtml(_) | Event::Start(Tag::Image { .. }) => {
                panic!("{markdown}")
            }
            _ => {}
        }
    }
    assert_eq!(
        (heading_count, block_count, links.len()),
        (2, 1, 2),
        "{markdown}"
    );
    assert!(
        links
            .iter()
            .all(|link| link.starts_with("http://127.0.0.1:")),
        "{markdown}"
    );
}

#[test]
fn a_range_lists_the_prompts_of_its_present_and_earlier_text() {
    let checkout = run_prompts(&[
        ("Outside", "pass\n", "first = 1\nabove()\npass\nlast = 1\n"),
        ("Add", "pass\n", "limit = 10\nguard()\nrun(limit)\n"),
        ("Raise", "10", "20"),
        ("Raise again", "20", "30"),
        ("Remove", "guard()\n", ""),
        ("Remove above", "above()\n", ""),
        ("Change below", "last = 1", "last = 2"),
    ]);
    assert_eq!(
        list_range_prompts(&checkout, "2,3:auth.py")[..4],
        ["Remove", "Raise again", "Raise", "Add"]
    );
    assert_eq!(list_range_prompts(&checkout, "1:auth.py")[0], "Outside");
    assert_eq!(
        list_range_prompts(&checkout, "2,+2:auth.py -n 1"),
        ["Remove"]
    );
    for (range, expected) in [
        ("3,2:auth.py", "invalid range"),
        ("auth.py", "invalid range"),
        ("1,9:auth.py", "line 9"),
        ("1:none.py", "none.py"),
    ] {
        let error = checkout.run_failing(&format!("log -L {range}"));
        assert!(error.contains(expected), "{error}");
    }
}

#[test]
fn the_project_is_that_of_the_thread_and_an_empty_one_is_reported() {
    let (cluster, upstream) = start_project(1);
    let mut task = run_task(&upstream, "shop/retry", "add retry", RETRY_SOURCE);
    wait_until_indexed(&upstream);
    task.endpoint = Some(cluster.get_endpoint());
    assert_eq!(
        list_values(&task.run_json("review HEAD~1")["prompts"], "text"),
        ["add retry"]
    );
    let markdown = task.run_cdg("review HEAD~1 --project fork --format markdown");
    assert!(markdown.contains("has no indexed threads"), "{markdown}");
}
