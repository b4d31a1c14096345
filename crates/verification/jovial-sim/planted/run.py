#!/usr/bin/env python3
"""Plants the bugs of bugs.toml in a copy of the source, and checks that the simulator finds each.

An edit replaces one expression by `if is_planted(NAME) { replacement } else { expression }`, so one
build serves every bug. The expression is found by its tokens, in any file of the simulated crates,
so an edit survives reformatting and the move of its code.
"""

import argparse
import json
import os
import re
import subprocess
import sys
import tomllib
from pathlib import Path
from typing import Any

DIRECTORY = Path(__file__).resolve().parent
REPOSITORY = DIRECTORY.parents[3]
TARGET_DIRECTORY = Path(os.environ.get("CARGO_TARGET_DIR", REPOSITORY / "target"))
BUILD_DIRECTORY = TARGET_DIRECTORY / "planted"
CRATES = ["jovial-backup", "jovial-client", "jovial-core", "jovial-reconciler"]
SWITCH_FILE = Path("crates/common/jovial-types/src/lib.rs")
SWITCH = """
pub fn is_planted(name: &str) -> bool {
    static NAME: std::sync::OnceLock<String> = std::sync::OnceLock::new();
    NAME.get_or_init(|| std::env::var("PLANTED_BUG").unwrap_or_default()) == name
}
"""

Bug = dict[str, Any]


def build_pattern(code: str) -> str:
    """Returns a regular expression for the tokens of `code`, with any spacing or trailing comma."""
    tokens = re.findall(r"\w+|\S", code)
    parts = [
        (r"(?:,\s*)?" if token in ")]}" else "") + re.escape(token) for token in tokens
    ]
    return r"\s*".join(parts)


def read_sources() -> dict[Path, str]:
    """Returns the files that an edit may change, by their path in the repository."""
    paths = (
        path
        for crate in CRATES
        for path in REPOSITORY.glob(f"crates/**/{crate}/**/*.rs")
    )
    relative_paths = (path.relative_to(REPOSITORY) for path in paths)
    return {
        path: (REPOSITORY / path).read_text()
        for path in relative_paths
        if not {"tests", "tests.rs", "examples"} & set(path.parts)
    }


def plant_bug(bug: Bug, sources: dict[Path, str]) -> dict[Path, str]:
    """Returns the files that `bug` changes. Raises ValueError unless each edit matches once."""
    changed: dict[Path, str] = {}
    for edit in bug["edits"]:
        before, expression, after = (
            build_pattern(edit.get(key, ""))
            for key in ("before", "expression", "after")
        )
        pattern = re.compile(rf"{before}\s*(?P<expression>{expression})\s*{after}")
        first_word = re.findall(r"\w+", edit["expression"])[0]
        matches = [
            (path, match)
            for path, text in (sources | changed).items()
            if first_word in text
            for match in pattern.finditer(text)
        ]
        if len(matches) != 1:
            raise ValueError(f"match_count={len(matches)} for `{edit['expression']}`")
        path, match = matches[0]
        start, end = match.span("expression")
        switch = (
            f'(if jovial_types::is_planted("{bug["name"]}") {{ {edit["replacement"]} }} '
            f"else {{ {match['expression']} }})"
        )
        changed[path] = match.string[:start] + switch + match.string[end:]
    return changed


def copy_sources(sources: dict[Path, str]) -> None:
    """Copies the working tree, with `sources` in place of its files."""
    source_directory = BUILD_DIRECTORY / "source"
    listing = ["git", "ls-files", "-z", "--cached", "--others", "--exclude-standard"]
    names = subprocess.check_output(listing, cwd=REPOSITORY, text=True).split("\0")
    paths = [Path(name) for name in names if (REPOSITORY / name).is_file()]
    contents = {path: (REPOSITORY / path).read_bytes() for path in paths}
    contents |= {path: text.encode() for path, text in sources.items()}
    contents[SWITCH_FILE] += SWITCH.encode()
    for copy in sorted(source_directory.rglob("*"), reverse=True):
        if copy.is_file() and copy.relative_to(source_directory) not in contents:
            copy.unlink()
        elif copy.is_dir() and not any(copy.iterdir()):
            copy.rmdir()
    for path, data in contents.items():
        copy = source_directory / path
        if not copy.exists() or copy.read_bytes() != data:
            copy.parent.mkdir(parents=True, exist_ok=True)
            copy.write_bytes(data)


def build_executable(arguments: list[str]) -> Path:
    """Runs Cargo with `arguments` in the copy. Returns the executable that it builds."""
    variables = {
        "RUSTFLAGS": "--cfg tokio_unstable -Awarnings",
        "CARGO_TARGET_DIR": str(BUILD_DIRECTORY / "target"),
    }
    output = subprocess.check_output(
        [
            "cargo",
            *arguments,
            "-q",
            "--profile=simulation",
            "--message-format=json-render-diagnostics",
        ],
        cwd=BUILD_DIRECTORY / "source",
        env=os.environ | variables,
        text=True,
    )
    paths = (json.loads(line).get("executable") for line in output.splitlines())
    return Path(next(path for path in paths if path))


def find_bug_by_test(executable: Path, bug: Bug) -> str | None:
    """Names the unit test of `bug`, if it fails with the bug and passes without it."""

    def run_test(bug_name: str) -> int:
        command = [executable, "--exact", bug["test"]]
        variables = os.environ | {"PLANTED_BUG": bug_name}
        return subprocess.run(
            command, check=False, env=variables, capture_output=True
        ).returncode

    is_found = run_test(bug["name"]) != 0 and run_test("") == 0
    return f"test {bug['test']}" if is_found else None


def run_seeds(
    simulator: Path, bug_name: str, arguments: list[str]
) -> list[tuple[int, str]]:
    """Returns the seeds that fail with the bug `bug_name`, each with its message, lowest first."""
    variables = os.environ | {"PLANTED_BUG": bug_name}
    result = subprocess.run(
        [simulator, *arguments],
        check=False,
        env=variables,
        capture_output=True,
        text=True,
    )
    failures = re.findall(
        r"^seed (\d+) failed at \S*: (.*)", result.stdout, re.MULTILINE
    )
    return sorted((int(seed), message) for seed, message in failures)


def find_bug(
    simulator: Path, bug: Bug, seed_count: int, thread_count: int
) -> str | None:
    """Describes the first seed that fails with `bug` and passes without it."""
    selection = ["--profile", bug["profile"]]
    selection += ["--fault", bug["fault"]] if "fault" in bug else []
    first_seed = 0
    while first_seed < seed_count:
        search = f"--seed {first_seed} --count {seed_count - first_seed} --threads {thread_count}"
        failures = run_seeds(
            simulator, bug["name"], [*selection, *search.split(), "--max-failures=1"]
        )
        if not failures:
            return None
        seed, message = failures[0]
        if not run_seeds(simulator, "", [*selection, f"--seed={seed}"]):
            return f"seed {seed}: {message}"
        first_seed = seed + 1
    return None


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument(
        "names", nargs="*", help="the bugs to look for; by default, all"
    )
    parser.add_argument(
        "--count", type=int, default=20_000, help="the most seeds for each bug"
    )
    parser.add_argument("--threads", type=int, default=os.cpu_count())
    parser.add_argument(
        "--check", action="store_true", help="only check that every edit matches"
    )
    options = parser.parse_args()

    bugs = tomllib.loads((DIRECTORY / "bugs.toml").read_text())["bug"]
    if unknown_names := set(options.names) - {bug["name"] for bug in bugs}:
        parser.error(f"unknown bugs: {sorted(unknown_names)}")
    sources, planted_bugs, failure_count = read_sources(), [], 0
    for bug in bugs:
        try:
            sources |= plant_bug(bug, sources)
            planted_bugs.append(bug)
        except ValueError as error:
            print(f"{bug['name']}: STALE: {error}", flush=True)
            failure_count += 1
    if not options.check:
        copy_sources(sources)
        simulator = build_executable(["build", "-p", "jovial-sim"])
        for bug in sorted(planted_bugs, key=lambda bug: "test" in bug):
            if options.names and bug["name"] not in options.names:
                continue
            if "test" in bug:
                arguments = ["test", "--no-run", "--lib", "-p", "jovial-core"]
                finding = find_bug_by_test(build_executable(arguments), bug)
            else:
                finding = find_bug(simulator, bug, options.count, options.threads)
            print(f"{bug['name']}: {finding or 'MISSED'}", flush=True)
            failure_count += finding is None
    return int(failure_count > 0)


if __name__ == "__main__":
    sys.exit(main())
