"""Runs the examples of docs/ against a live cluster."""

import doctest
import os
import re
import subprocess
import sys
from pathlib import Path

import pytest
from conftest import BINARY, REPOSITORY, Cluster

DOCUMENTED_ADDRESS = "127.0.0.1:7403"
PACKAGE_DIRECTORY = REPOSITORY / "clients/python"


def read_page(name: str, cluster: Cluster) -> str:
    return (REPOSITORY / "docs" / name).read_text().replace(DOCUMENTED_ADDRESS, cluster.sessions[0])


def mask_identifiers(text: str) -> list[str]:
    """Hides timestamps and the random numbers of holds."""
    return re.sub(r'(?<="history_version":)\d+|\d{16}|(?<="hold":)\d+', "N", text).splitlines()


@pytest.mark.parametrize("page", ["control-api.md", "session-api.md", "tutorial.md", "views.md"])
def test_shell_examples_print_documented_output(cluster: Cluster, page: str) -> None:
    blocks = re.findall(r"```console\n(.*?)```", read_page(page, cluster), re.DOTALL)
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


@pytest.mark.parametrize("page", ["control-api.md", "ordered-ingest.md", "python.md"])
def test_python_examples_print_documented_output(cluster: Cluster, page: str) -> None:
    test = doctest.DocTestParser().get_doctest(read_page(page, cluster), {}, "", None, 0)
    results = doctest.DocTestRunner().run(test)
    assert results.attempted > 0
    assert results.failed == 0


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
