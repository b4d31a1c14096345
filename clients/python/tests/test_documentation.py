"""Runs the examples of docs/ against a live cluster."""

import doctest
import os
import re
import subprocess
import sys
from collections.abc import Iterator
from pathlib import Path
from typing import Any

import pytest
from conftest import BINARY, REPOSITORY, Cluster, start_cluster

import jovial

DOCUMENTED_ADDRESS = "127.0.0.1:7403"
PACKAGE_DIRECTORY = REPOSITORY / "clients/python"
SHELL_PAGES = ["control-api.md", "session-api.md", "tutorial.md", "views.md"]
PYTHON_PAGES = ["control-api.md", "ordered-ingest.md", "python.md"]


@pytest.fixture(scope="module")
def second_cluster() -> Iterator[Cluster]:
    """Lets an example create its collections once more."""
    with start_cluster() as cluster:
        yield cluster


def read_page(name: str, cluster: Cluster) -> str:
    return (REPOSITORY / "docs" / name).read_text().replace(DOCUMENTED_ADDRESS, cluster.sessions[0])


def mask_identifiers(text: str) -> list[str]:
    """Hides timestamps and the random numbers of holds."""
    return re.sub(r'(?<="history_version":)\d+|\d{16}|(?<="hold":)\d+', "N", text).splitlines()


def add_swaps(match: re.Match[str]) -> str:
    """Returns the matched line of a creation, and commands that swap its collections out."""
    kind = "source" if '"source"' in match[0] else "table"
    return match[0] + "".join(
        f"\n$ {{ jovial collection create {name}-new --kind {kind};"
        f" jovial collection swap {name} {name}-new; }} > /dev/null"
        for name in re.findall(r'(?<=[ "])\w+/\w+', match[0])
    )


def check_shell_examples(cluster: Cluster, text: str) -> None:
    blocks = re.findall(r"```console\n(.*?)```", text, re.DOTALL)
    lines = "".join(blocks).splitlines()
    script = "\n".join(line[2:] for line in lines if line.startswith(("$ ", "> ")))
    expected = "\n".join(line for line in lines if not line.startswith(("$ ", "> ")))
    assert expected
    environment = os.environ | {
        "PATH": f"{BINARY.parent}:{os.environ['PATH']}",
        "JOVIAL_STORE": ",".join(cluster.store),
    }
    output = subprocess.check_output(["bash", "-ec", script], env=environment, text=True)
    assert mask_identifiers(output) == mask_identifiers(expected)


def check_python_examples(cluster: Cluster, page: str) -> None:
    test = doctest.DocTestParser().get_doctest(read_page(page, cluster), {}, "", None, 0)
    results = doctest.DocTestRunner().run(test)
    assert results.attempted > 0
    assert results.failed == 0


@pytest.mark.parametrize("page", SHELL_PAGES)
def test_shell_examples_print_documented_output(cluster: Cluster, page: str) -> None:
    check_shell_examples(cluster, read_page(page, cluster))


@pytest.mark.parametrize("page", SHELL_PAGES)
def test_run_shell_examples_after_swap(second_cluster: Cluster, page: str) -> None:
    pattern = r"\$ (call create-collections|jovial collection create) .*"
    text, creation_count = re.subn(pattern, add_swaps, read_page(page, second_cluster))
    assert creation_count > 0
    check_shell_examples(second_cluster, text)


@pytest.mark.parametrize("page", PYTHON_PAGES)
def test_python_examples_print_documented_output(cluster: Cluster, page: str) -> None:
    check_python_examples(cluster, page)


@pytest.mark.parametrize("page", PYTHON_PAGES)
def test_run_python_examples_after_swap(
    second_cluster: Cluster, page: str, monkeypatch: pytest.MonkeyPatch
) -> None:
    create_collections = jovial.Client.create_collections

    def create_and_swap(client: jovial.Client, *names: str, **options: Any) -> None:
        for name in names:
            create_collections(client, name, f"{name}-new", **options)
            client.swap_collections(name, f"{name}-new")

    monkeypatch.setattr(jovial.Client, "create_collections", create_and_swap)
    check_python_examples(second_cluster, page)


def test_example_runs_from_wheel_outside_checkout(cluster: Cluster, tmp_path: Path) -> None:
    install = [sys.executable, "-m", "pip", "install", "--quiet", "--no-deps", "--target"]
    subprocess.check_call([*install, tmp_path, PACKAGE_DIRECTORY])
    assert (tmp_path / "jovial/py.typed").exists()
    example = tmp_path / "bank.py"
    example.write_text((PACKAGE_DIRECTORY / "examples/bank.py").read_text())
    output = subprocess.check_output([sys.executable, example, cluster.sessions[0]], cwd=tmp_path)
    assert output == b"before: alice 100\nbefore: bob 100\nafter: alice 70\nafter: bob 130\n"


@pytest.mark.parametrize("name", ["control", "session"])
def test_generated_messages_match_proto(tmp_path: Path, name: str) -> None:
    command = [sys.executable, "-m", "grpc_tools.protoc", f"--proto_path={REPOSITORY}/proto"]
    subprocess.check_call([*command, f"--python_out={tmp_path}", f"jovial/v1/{name}.proto"])
    generated, committed = (
        re.findall(r"AddSerializedFile.*", (root / f"jovial/v1/{name}_pb2.py").read_text())
        for root in (tmp_path, PACKAGE_DIRECTORY / "src")
    )
    assert generated
    assert generated == committed, "run generate_stubs.sh"
