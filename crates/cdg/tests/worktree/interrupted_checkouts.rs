//! Saves that race with a checkout, or follow a killed one.

use std::fs::{self, File};
use std::io::Write;
use std::process::Stdio;

use crate::fixture::{BINARY, Checkout, TAX_SOURCE};

#[test]
fn a_write_that_reaches_a_displaced_file_is_merged() {
    for is_removal in [false, true] {
        let checkout = Checkout::create_thread();
        let fork = checkout.create_fork("subagent");
        let mut expected = TAX_SOURCE.to_owned();
        if is_removal {
            fork.remove_file("tax.py");
        } else {
            expected = expected.replace('7', "9");
            fork.write_file("tax.py", &expected);
        }
        // The link reaches the old inode, as an `open` call does that resolved the path before the exchange.
        let link = checkout.root.with_file_name("link");
        fs::hard_link(checkout.root.join("tax.py"), &link).unwrap();
        checkout.run_cdg("merge subagent");
        let mut file = File::options().append(true).open(&link).unwrap();
        file.write_all(b"first\n").unwrap();
        checkout.run_cdg("status");
        file.write_all(b"second\n").unwrap();
        drop(file);
        for _ in 0..2 {
            checkout.run_cdg("merge subagent");
        }
        assert_eq!(checkout.read_file("tax.py"), expected + "first\nsecond\n");
        assert_eq!(checkout.run_git("status --porcelain"), " M tax.py\n");
    }
}

#[test]
fn a_write_to_a_displaced_crlf_file_is_stored_with_lf() {
    let checkout =
        Checkout::create_repository().clone_repository("windows", "-c core.autocrlf=true");
    checkout.init_thread();
    checkout
        .create_fork("subagent")
        .replace_text("tax.py", "7", "9");
    let link = checkout.root.with_file_name("link");
    fs::hard_link(checkout.root.join("tax.py"), &link).unwrap();
    checkout.run_cdg("merge subagent");
    fs::write(&link, fs::read_to_string(&link).unwrap() + "last\r\n").unwrap();
    assert_eq!(
        checkout.run_cdg("show HEAD:tax.py"),
        TAX_SOURCE.replace('7', "9") + "last\n"
    );
}

#[test]
fn edits_after_a_killed_checkout_neither_duplicate_nor_revert_remote_edits() {
    let checkout = Checkout::create_thread();
    let paths = Vec::from_iter((0..300).map(|index| format!("files/{index:03}")));
    let mut expected = "middle\n".to_owned();
    paths
        .iter()
        .for_each(|path| checkout.write_file(path, &expected));
    let fork = checkout.create_fork("subagent");
    for round in 0..4 {
        let (local_line, remote_line) = (format!("local {round}\n"), format!("remote {round}\n"));
        for path in &paths {
            fork.write_file(path, fork.read_file(path) + &remote_line);
        }
        let mut command = checkout.create_command(BINARY, "merge subagent");
        command.env("RAYON_NUM_THREADS", "1").stdout(Stdio::null());
        let mut merge = command.spawn().unwrap();
        // Without an atomic exchange, a file is absent during its write, or until the recovery.
        let watched_path = checkout.root.join(&paths[round * 99]);
        while !fs::read_to_string(&watched_path).is_ok_and(|text| text.ends_with(&remote_line))
            && merge.try_wait().unwrap().is_none()
        {}
        merge.kill().unwrap();
        merge.wait().unwrap();
        if paths.iter().any(|path| !checkout.root.join(path).exists()) {
            checkout.run_cdg("status");
        }

        for (index, path) in paths.iter().enumerate() {
            // Half of the files are saved in place, and half through a temporary file.
            let written_path = if index % 2 == 0 { path } else { "save.tmp" };
            checkout.write_file(written_path, local_line.clone() + &checkout.read_file(path));
            checkout.rename_file(written_path, path);
        }
        checkout.run_cdg("merge subagent");
        expected = format!("{local_line}{expected}{remote_line}");
        for path in &paths {
            assert_eq!(checkout.read_file(path), expected, "{path}");
        }
        assert_eq!(
            fs::read_dir(checkout.root.join("files")).unwrap().count(),
            paths.len()
        );
    }
}
