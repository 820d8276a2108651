//! Which requests count as a retry.

use super::*;

#[test]
fn a_fork_of_another_source_is_no_retry() {
    let (_directory, mut replica) = create_replica(None);
    replica.request(
        "create_branch",
        json!({"branch": "feature", "switch": false}),
    );
    let mut create_fork = |source: Option<&str>| {
        replica.call(
            "create_branch",
            json!({"branch": "review", "source": source, "request_id": "fork"}),
        )
    };
    let expected = create_fork(Some("main")).unwrap();
    assert_eq!(create_fork(Some("main")).unwrap(), expected);
    assert_eq!(create_fork(None).unwrap(), expected);
    assert_eq!(
        create_fork(Some("feature")).unwrap_err().get_rpc_kind(),
        Some("already_exists")
    );
}
