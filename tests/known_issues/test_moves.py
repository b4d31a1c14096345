"""A move must not fail the calls on its collection."""

import pytest

from cluster import build_write, format_line, start_thread

FIRST_TABLE, SECOND_TABLE = "acme/first", "acme/second"


@pytest.mark.known_issue("a stage is idle while its commit uploads to another table", strict=False)
def test_commit_throttled_transaction_beside_move_of_its_first_table(cluster, is_control):
    cluster.start_store(node_count=1)
    cluster.run_step("collection", "create", FIRST_TABLE, SECOND_TABLE)
    cluster.run_step("tenant", "set-quota", "acme", "--write-rate", "400KiB")
    tables = [FIRST_TABLE] * 5 + [SECOND_TABLE] * 95
    line = format_line([build_write(it, str(key), "v" * 100_000) for key, it in enumerate(tables)])
    commits = []
    thread = start_thread(lambda: commits.append(cluster.run_command("commit", stdin_text=line)))
    # The first table's only chunk is stored by then.
    thread.join(6)
    if not is_control:
        origin = cluster.run_step("collection", "show", FIRST_TABLE).body["partition"]
        destination = next(it for it in cluster.list_partitions() if it != origin)
        cluster.run_command("collection", "move", FIRST_TABLE, "--to", destination)
    thread.join()
    assert commits[0].is_ok, commits[0]
