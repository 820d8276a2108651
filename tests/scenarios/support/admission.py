"""Assertions about the list of files that are neither recorded nor ignored."""

from support.directories import read_cluster_files


def list_unrecorded_paths(directory):
    return [file["path"] for file in directory.read_json("cdg status")["unrecorded_files"]]


def assert_listed_until_added(cluster, directory, paths):
    """Assert that `paths` are not uploaded, that a sync names them, and that `cdg add` works."""
    output = directory.run_shell("cdg sync").stdout
    uploaded_paths = read_cluster_files(cluster).keys() & paths
    assert not uploaded_paths, f"uploaded {uploaded_paths}"
    assert all(f"{path} is not recorded" in output for path in paths), output
    assert set(paths) <= set(list_unrecorded_paths(directory))
    directory.run_shell(f"cdg add {' '.join(paths)}; cdg sync")
    files = read_cluster_files(cluster)
    assert all(files.get(path) == directory.read_file(path) for path in paths), files
