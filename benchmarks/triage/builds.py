"""Builds the Raft library with patches, and says what a patch changes."""

import re
import subprocess
import zipfile
from pathlib import Path

ROOT = Path(__file__).resolve().parents[2]
METHOD_DECLARATION = re.compile(r"^  (?:[\w@<>\[\].,?]+ )*(\w+)\(")


def build_library(patches: list[Path]) -> Path | None:
    """Returns the jar with `patches`, or None if they conflict."""
    process = subprocess.run([ROOT / "mutants/build", *patches], capture_output=True, text=True, check=False)
    return Path(process.stdout.strip()) if process.returncode == 0 else None


def list_patched_methods(patch: Path, jar: Path) -> list[str]:
    """Returns `Class.method` of each member of a top-level class in which `patch` changes a line."""
    methods = set()
    with zipfile.ZipFile(jar) as archive:
        for section in patch.read_text().split("\n+++ b/raft/src/main/java/")[1:]:
            name = section.split("\n", 1)[0]
            source = archive.read(f"META-INF/sources/{name}").decode()
            lines = source.splitlines()
            for hunk in re.split(r"^@@.*\n", section.split("\ndiff --git")[0], flags=re.MULTILINE)[1:]:
                rows = hunk.splitlines()
                new_text = "\n".join(row[1:] for row in rows if not row.startswith("-"))
                index = source[: source.index(new_text)].count("\n")
                for row in rows:
                    if row.startswith(("+    ", "-    ")):
                        declarations = (METHOD_DECLARATION.match(line) for line in reversed(lines[:index]))
                        method = next((match[1] for match in declarations if match), "")
                        methods.add(f"{Path(name).stem}.{'<init>' if method == Path(name).stem else method}")
                    index += not row.startswith("-")
    return sorted(methods)


def describe_patch(patch: Path, jar: Path) -> dict:
    return {"methods": list_patched_methods(patch, jar), "is_storage": "/internal/storage/" in patch.read_text()}
