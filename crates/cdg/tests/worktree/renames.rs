//! A concurrent edit follows the file that it was made in, although another file has equal content.

use crate::fixture::{BINARY, Checkout};
use crate::holds::resolve_holds;
use crate::owners::sync_all;
use crate::syncing::start_host;

const DOCKERFILE: &str = "FROM python:3.12\nCOPY . /app\nCMD main.py\n";

/// Runs `script` in the checkout at `mover_index`, while the other one appends to `api/Dockerfile`.
/// Returns the checkout that has run it, and the paths that then have the appended line.
fn move_beside_edit(mover_index: usize, has_siblings: bool, script: &str) -> (Checkout, String) {
    let (_cluster, owner) = start_host();
    for name in ["api", "web"] {
        owner.write_file(&format!("{name}/Dockerfile"), DOCKERFILE);
        if has_siblings {
            owner.write_file(&format!("{name}/main.py"), format!("print('{name}')\n"));
        }
    }
    owner.run_cdg("sync");
    let checkouts = [owner.clone(), owner.clone_thread("guest")];
    let (mover, editor) = (&checkouts[mover_index], &checkouts[1 - mover_index]);
    mover.run_shell(script);
    // A removal of uncommitted files is held once the owner has heard of its guest.
    if mover_index == 0 {
        mover.run_cdg("sync");
        resolve_holds(mover, true);
    }
    editor.run_shell("echo EXPOSE >> api/Dockerfile");
    sync_all(&checkouts);
    let [paths, other_paths] =
        [mover, editor].map(|checkout| checkout.run_shell("grep -rl EXPOSE * || true"));
    assert_eq!(paths, other_paths, "{script}");
    (mover.clone(), paths)
}

#[test]
fn an_edit_follows_the_inode_of_an_equal_file() {
    for (script, expected) in [
        ("mv api server; mv web client", "server/Dockerfile\n"),
        ("mv api client; mv web server", "client/Dockerfile\n"),
        ("mv api server; mv web api", "server/Dockerfile\n"),
        ("cp -r api copy; mv api server", "server/Dockerfile\n"),
        ("rm -r web; mv api/Dockerfile z; echo x >> z", "z\n"),
        ("sed -i.old 1s/12/13/ api/Dockerfile", "api/Dockerfile\n"),
    ] {
        for mover_index in [0, 1] {
            assert_eq!(
                move_beside_edit(mover_index, false, script).1,
                expected,
                "{script}"
            );
        }
    }
}

#[test]
fn an_edit_follows_a_directory_that_was_copied_and_removed() {
    for script in [
        "cp -r api server; cp -r web client; rm -r api web",
        "cp -r api server; rm -r api",
    ] {
        assert_eq!(
            move_beside_edit(0, true, script).1,
            "server/Dockerfile\n",
            "{script}"
        );
    }
}

#[test]
fn an_edit_of_a_file_with_no_proven_successor_is_a_conflict() {
    for (script, has_siblings) in [
        ("cp -r api server; cp -r web client; rm -r api web", false),
        ("cp -r web client; rm -r api", false),
        ("cp -r web client; rm -r api", true),
        (
            "cp -r web client; rm -r api; echo x >> client/Dockerfile",
            true,
        ),
        ("cp -r web client; rm -r api; mv web moved", true),
    ] {
        let (mover, paths) = move_beside_edit(0, has_siblings, script);
        assert!(
            !paths.contains("client") && !paths.contains("server"),
            "{script}: {paths}"
        );
        let output = mover.create_command(BINARY, "conflicts").output().unwrap();
        let conflicts = String::from_utf8_lossy(&output.stdout);
        assert!(conflicts.contains("api/Dockerfile"), "{script}: {output:?}");
    }
}

#[test]
fn a_file_that_is_moved_over_a_merged_file_is_held() {
    for text in [
        "short\n",
        "a line that is long enough to identify its file\n",
    ] {
        for should_accept in [false, true] {
            let checkout = Checkout::create_thread();
            checkout.write_file("other", text);
            checkout.write_file("target", "first\n");
            (checkout.create_fork("fork")).run_shell("echo merged >> target");
            checkout.run_cdg("merge fork");
            checkout.rename_file("other", "target");
            assert_eq!(checkout.run_cdg("show HEAD:target"), "first\nmerged\n");
            assert_eq!(checkout.read_file("target"), text);
            crate::holds::resolve_holds(&checkout, should_accept);
            let expected = if should_accept {
                text
            } else {
                "first\nmerged\n"
            };
            assert_eq!(checkout.run_cdg("show HEAD:target"), expected);
            assert_eq!(checkout.read_file("target"), expected);
            assert_eq!(checkout.root.join("other").exists(), !should_accept);
        }
    }
}
