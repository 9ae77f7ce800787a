"""The trials of the triage benchmark. The checker receives a jar, and never a patch's name."""

import json
import os
import subprocess
import tempfile
from argparse import Namespace
from collections.abc import Iterable
from pathlib import Path

from builds import ROOT, build_library, describe_patch, reformat_library
from figures import collect_ids, collect_signatures, list_owned_findings

DIRECTORY = Path(__file__).resolve().parent
JAVA_OPTIONS = ["-Xmx2500m", "-XX:+UseSerialGC", "-XX:ActiveProcessorCount=2", "-XX:-OmitStackTraceInFastThrow"]
FINDING_KEYS = ("id", "muted", "status", "suspected_locations", "step_count", "crash_count", "shrink_cpu_seconds")


def build_mutant(patch: Path) -> Path:
    if jar := build_library([patch]):
        return jar
    raise RuntimeError(f"{patch} does not build")


class Trials:
    """Runs one trial at a time. `singles` holds the results of the single trials, by mutant."""

    def __init__(self, arguments: Namespace, singles: dict[str, dict]) -> None:
        self.arguments = arguments
        self.singles = singles
        command = ["java", *JAVA_OPTIONS, "-XX:TieredStopAtLevel=1", "-cp", f"{ROOT}/build/lib/*"]
        command += [str(DIRECTORY / "SearchWorker.java"), str(ROOT / "build")]
        self.worker = subprocess.Popen(command, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)

    def format_config(self, seed_offset: int, muted_ids: Iterable[str]) -> str:
        mutes = [{"id": finding_id, "reason": "known", "until": "2999-01-01"} for finding_id in sorted(muted_ids)]
        options = f"seed: {self.arguments.seed + seed_offset}\nruns: {self.arguments.runs}\nmuted: {json.dumps(mutes)}\n"
        return (DIRECTORY / "campaign.yaml").read_text() + options

    def run_search(
        self,
        jar: Path,
        seed_offset: int = 0,
        muted_ids: Iterable[str] = (),
        owner_patches: Iterable[Path] = (),
        stop_signatures: Iterable[str] = (),
    ) -> list[dict]:
        request = {
            "jar": str(jar),
            "config": self.format_config(seed_offset, muted_ids),
            "stopSignatures": list(stop_signatures),
            "jarsByMutant": {patch.stem: str(build_mutant(patch)) for patch in owner_patches},
        }
        assert self.worker.stdout
        print(json.dumps(request), file=self.worker.stdin, flush=True)
        return json.loads(self.worker.stdout.readline())

    def run_check(self, jar: Path, config: str, directory: str, *options: str) -> list[dict]:
        """Runs the whole `check` command, and returns its findings, the most frequent first."""
        config_file = Path(directory, "campaign.yaml")
        config_file.write_text(config)
        command = [ROOT / "crashpoint", "check", config_file, "--library", jar, "--threads", "1", "--output", directory]
        environment = os.environ | {"JAVA_OPTS": " ".join(JAVA_OPTIONS)}
        process = subprocess.run([*command, *options], capture_output=True, text=True, env=environment, check=False)
        if process.returncode == 2:
            raise RuntimeError(process.stderr)
        summary = json.loads(Path(directory, "summary.json").read_text())
        for check in summary["checks"]:
            if check["verdict"] == "error":
                print(f"{jar.name}: {check}", flush=True)
        findings = sorted(summary["findings"], key=lambda finding: -finding["run_count"])
        return [{key: finding[key] for key in FINDING_KEYS} for finding in findings]

    def run_single(self, patches: list[Path]) -> dict:
        jar = build_mutant(patches[0])
        findings = self.run_search(jar)
        if not findings:
            return {"findings": []}
        with tempfile.TemporaryDirectory() as directory:
            reformatted = self.run_search(reformat_library(jar, Path(directory, "reformatted")))
        return {"findings": findings, "reformatted": reformatted, "reseeded": self.run_search(jar, 1)}

    def run_locate(self, patches: list[Path]) -> dict:
        jar = build_mutant(patches[0])
        with tempfile.TemporaryDirectory() as directory:
            options = ["--fail-fast", "--time-limit", self.arguments.time_limit]
            config = f"seed: {self.arguments.seed}\nprofiles: [{{name: small}}]\n"
            return describe_patch(patches[0], jar) | {"findings": self.run_check(jar, config, directory, *options)}

    def run_pair(self, patches: list[Path]) -> dict:
        jar = build_library(patches)
        if jar is None:
            return {}
        names = [patch.stem for patch in patches]
        first, second = (self.singles[name] for name in names)
        distinct_signatures = collect_signatures(second) - collect_signatures(first)
        muted_ids = collect_ids(first["findings"])
        findings = self.run_search(jar, 0, muted_ids, patches, distinct_signatures)
        if collect_ids(list_owned_findings(findings, names[1], names, self.singles)) - muted_ids:
            return {"findings": findings}
        return {"findings": findings, "unmuted": self.run_search(jar, 0, (), patches, distinct_signatures)}

    def run_mix(self, patches: list[Path]) -> dict:
        jar = build_library(patches)
        return {"findings": self.run_search(jar, owner_patches=patches)} if jar else {}

    def run_night(self, patches: list[Path]) -> dict:
        jar = build_library(patches)
        if jar is None:
            return {}
        with tempfile.TemporaryDirectory() as directory:
            known = self.run_check(build_mutant(patches[0]), self.format_config(0, ()), directory)
            findings = self.run_check(jar, self.format_config(0, collect_ids(known)), directory, "--baseline", directory)
        return {"known": known, "findings": findings}

    run_edit = run_night
