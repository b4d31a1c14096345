"""Turns the working tree into a sample next release, by the steps of docs/formats.md.

Its binary differs from the tree's in most frames, entries and checkpoints, so a rolling upgrade
to it tests the conversions. Run it from the root of a clean tree, and discard the changes afterwards.

Usage: python experiments/upgrade/add_version.py
"""

import os
import re
import subprocess
from pathlib import Path

VERSION = Path("crates/common/jovial-types/src/version.rs")
CORE = Path("crates/store/jovial-core/src")
PARTITION_FORMAT = CORE / "partition/stored/mod.rs"
CONTROL_FORMAT = CORE / "control/stored.rs"
WIRE_FORMAT = Path("crates/common/jovial-net/src/version.rs")
PROTO = Path("crates/common/jovial-proto/src")


def edit_file(path: Path, pattern: str, replacement: str) -> None:
    text, count = re.subn(pattern, replacement, path.read_text())
    assert count, f"no match: path={path}, pattern={pattern!r}"
    path.write_text(text)


def update_schemas(action: str) -> None:
    command = [
        "cargo",
        "test",
        "-p",
        "jovial-core",
        "-p",
        "jovial-store",
        "--lib",
        "schema",
    ]
    subprocess.run(
        command, env={**os.environ, "JOVIAL_UPDATE_SCHEMAS": action}, check=True
    )


def add_version(old: int) -> None:
    """`old` is the latest cluster version, and so the new stored version."""
    edit_file(Path("Cargo.toml"), r'(?m)^(version = "[^"]+)"', r'\1-next"')
    edit_file(VERSION, r"(OLDEST: Self = Self)\(\d+\)", rf"\1({old})")
    edit_file(VERSION, r"(LATEST: Self = Self)\(\d+\)", rf"\1({old + 1})")
    last = old - 1
    edit_file(
        PARTITION_FORMAT, r"#\[default\]\s+(\w+),", rf"\1, #[default] Version{old},"
    )
    edit_file(
        PARTITION_FORMAT,
        rf"{last} => Rules::\w+,",
        rf"\g<0> {old} => Rules::Version{old},",
    )
    edit_file(CONTROL_FORMAT, rf"V{last} = {last},", rf"\g<0> V{old} = {old},")
    edit_file(CONTROL_FORMAT, rf"= Self::V{last};", f"= Self::V{old};")
    arm = f"Some([{old}, body @ ..]) => (StoredVersion::V{old}, body),"
    edit_file(CONTROL_FORMAT, r"Some\(_\) => return None,", rf"{arm} \g<0>")
    for path, version in [
        (PARTITION_FORMAT, last),
        (CONTROL_FORMAT, last),
        (WIRE_FORMAT, old),
    ]:
        pattern = rf'\({version}, include_str!\("([^"]+)/{version}.toml"\)\)'
        for directory in re.findall(pattern, path.read_text()):
            (path.parent / directory / f"{version + 1}.toml").touch()
        addition = rf'({version + 1}, include_str!("\1/{version + 1}.toml"))'
        edit_file(path, pattern, rf"\g<0>, {addition}")


def change_types(stored_version: int) -> None:
    # The first variant becomes the second, which changes the tag in every such value.
    for path, name in [
        (PROTO / "lib.rs", "Request"),
        (PROTO / "lib.rs", "Response"),
        (PROTO / "data.rs", "Mutation"),
        (CORE / "io.rs", "PeerMessage"),
        (CORE / "partition/command.rs", "Command"),
        (CORE / "authority/state.rs", "Command"),
        (CORE / "catalog/state.rs", "Action"),
    ]:
        variant = r"((?: {4}///.*\n)* {4}\w+(?:.*,| \{\n(?: {8}.*\n)+ {4}\},)\n)"
        edit_file(path, rf"(enum {name} \{{\n){variant}{variant}", r"\1\3\2")
    # A field that the earlier version lacks, in each transaction.
    edit_file(
        PROTO / "data.rs", r"pub struct TransactionPart \{", r"\g<0> pub sample: u64,"
    )
    fuzz_test = Path("crates/jovial/tests/failures/fuzz.rs")
    edit_file(fuzz_test, r"let part = TransactionPart \{", r"\g<0> sample: 0,")
    # A field of each checkpoint, which only the new rules set.
    partition = CORE / "partition/mod.rs"
    edit_file(partition, r"pub struct Partition \{", r"\g<0> entry_count: u64,")
    count = (
        f"self.entry_count += u64::from(entry.rules >= Rules::Version{stored_version});"
    )
    edit_file(partition, r"self.rules = entry.rules;", rf"\g<0> {count}")
    # A hint, which is always set.
    edit_file(
        PROTO / "admin.rs", r"pub struct NodeStatus \{", r"\g<0> pub sample: u64,"
    )
    edit_file(
        Path("crates/store/jovial-store/src/admin.rs"),
        "mut status = NodeStatus {",
        r"\g<0> sample: 1,",
    )
    rule = '("NodeStatus.sample", jovial_types::schema::FieldRule::Discardable)'
    edit_file(WIRE_FORMAT, r"(\.toml\"\)\),?\s*\],\s*&\[)", rf"\1{rule},")


def main() -> None:
    match = re.search(r"LATEST: Self = Self\((\d+)\)", VERSION.read_text())
    assert match
    update_schemas("freeze")
    add_version(int(match[1]))
    change_types(int(match[1]))
    update_schemas("1")


if __name__ == "__main__":
    main()
