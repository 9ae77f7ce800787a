"""Computes the figures of the triage benchmark from the results of its trials."""

import itertools
import re

CODE_DIGIT_COUNT = 6


def collect_ids(findings: list[dict]) -> set[str]:
    return {finding["id"] for finding in findings}


def collect_symptoms(single: dict) -> set[str]:
    return {symptom for finding in single["findings"] for symptom in finding["symptoms"]}


def get_signature(finding: dict) -> str:
    return finding["id"][:-CODE_DIGIT_COUNT]


def collect_signatures(single: dict) -> set[str]:
    return set(map(get_signature, single["findings"] + single["reseeded"] + single["reformatted"]))


def find_owners(finding: dict, names: list[str], singles: dict[str, dict]) -> set[str]:
    """Returns the mutants of a mixed build that alone fail one of the finding's runs.

    If the other mutants have shifted every run, a signature that only one mutant has decides.
    """
    owners = {run_owners[0] for run_owners in finding["owners"] if len(run_owners) == 1}
    candidates = {name for name in names if get_signature(finding) in collect_signatures(singles[name])}
    # A shifted run can also meet another mutant's bug, with the same symptom and another signature.
    return (owners & candidates) or (candidates if len(candidates) == 1 else owners)


def list_owned_findings(findings: list[dict], name: str, names: list[str], singles: dict[str, dict]) -> list[dict]:
    return [finding for finding in findings if name in find_owners(finding, names, singles)]


def print_share(label: str, outcomes: list[tuple[str, bool]]) -> None:
    misses = [name for name, outcome in outcomes if not outcome]
    if outcomes:
        print(f"{label}: {len(outcomes) - len(misses)} of {len(outcomes)}")
    if 0 < len(set(misses)) <= 25:
        print("  not: " + ", ".join(sorted(set(misses))))


def print_singles(singles: dict[str, dict]) -> None:
    finding_count = sum(len(single["findings"]) for single in singles.values())
    print(f"Findings a bug, for {len(singles)} single mutants: {finding_count / len(singles):.2f}")
    reseeded, reformatted = [], []
    for name, single in singles.items():
        ids_by_signature = {get_signature(finding): finding["id"] for finding in single["findings"]}
        reseeded += [(name, finding["id"] in ids_by_signature.values()) for finding in single["reseeded"]]
        # The search follows coverage, so a reformatted build gets other runs and may show other causes.
        shared = [finding for finding in single["reformatted"] if get_signature(finding) in ids_by_signature]
        reformatted += [(name, finding["id"] in ids_by_signature.values()) for finding in shared]
    print_share("A finding on a new seed has a known id", reseeded)
    print_share("Reformatting keeps the id of a cause that both campaigns show", reformatted)
    known = [(name, row["id"] in collect_ids(one["findings"])) for name, one in singles.items() for row in one["reformatted"]]
    print_share("A finding of the reformatted build has a known id", known)
    alone, same_symptom, disjoint = [], [], []
    for first, second in itertools.permutations(singles.values(), 2):
        name = " > ".join(first["mutants"] + second["mutants"])
        alone.append((name, not collect_ids(second["findings"]) <= collect_ids(first["findings"])))
        disjoint.append((name, collect_ids(second["findings"]).isdisjoint(collect_ids(first["findings"]))))
        if collect_symptoms(first) & collect_symptoms(second):
            same_symptom.append(alone[-1])
    print_share("A second mutant alone has an id that the first one's mutes do not cover", alone)
    print_share("The same, of the pairs that share a symptom", same_symptom)
    print_share("The two share no id", disjoint)


def print_pairs(pairs: list[dict], singles: dict[str, dict]) -> None:
    reported, same_symptom, kept = [], [], []
    for pair in pairs:
        names, name = pair["mutants"], " > ".join(pair["mutants"])
        known = singles[names[0]]["findings"]
        if "unmuted" not in pair or list_owned_findings(pair["unmuted"], names[1], names, singles):
            if "unmuted" in pair:
                name += " (muted)" if list_owned_findings(pair["findings"], names[1], names, singles) else " (no run)"
            reported.append((name, "unmuted" not in pair))
            if collect_symptoms(singles[names[0]]) & collect_symptoms(singles[names[1]]):
                same_symptom.append(reported[-1])
        recurring = [finding for finding in pair["findings"] if get_signature(finding) in map(get_signature, known)]
        kept += [(name, finding["id"] in collect_ids(known)) for finding in recurring]
    print_share(f"In {len(pairs)} builds with both, the second is new wherever it is detected", reported)
    print_share("The same, of the pairs that share a symptom", same_symptom)
    print_share("Without a baseline, the second patch keeps an id of the first", kept)


def print_mixes(mixes: list[dict], singles: dict[str, dict]) -> None:
    own, own_of_shown = [], []
    for mix in mixes:
        owners = [find_owners(finding, mix["mutants"], singles) for finding in mix["findings"]]
        own += [(name, {name} in owners) for name in mix["mutants"]]
        own_of_shown += [(name, {name} in owners) for name in set().union(*owners)]
    print_share(f"In {len(mixes)} mixed builds, a bug has a finding of its own", own)
    print_share("The same, of the bugs that a run shows", own_of_shown)
    print(f"Findings for each of those: {sum(len(mix['findings']) for mix in mixes) / len(own_of_shown):.2f}")


def print_nights(nights: list[dict], edits: list[dict]) -> None:
    reported, separated, kept = [], [], []
    for night in nights + edits:
        name = " > ".join(night["mutants"])
        recurring = [finding for finding in night["findings"] if get_signature(finding) in map(get_signature, night["known"])]
        if night["kind"] == "edit":
            kept += [(name, finding["muted"] and finding["status"] == "ongoing") for finding in recurring]
        else:
            reported.append((name, any(not finding["muted"] for finding in night["findings"])))
            separated.append((name, reported[-1][1] and any(finding["muted"] for finding in recurring)))
    print_share("With a baseline, a second bug with a muted signature fails the campaign", reported)
    print_share("The same, while the first stays muted", separated)
    print_share("With a baseline, a finding stays muted and ongoing after a legal edit", kept)


def is_located(search: dict) -> bool:
    """Returns whether the most frequent finding names a patched method among its first three locations."""
    locations = search["findings"][0]["suspected_locations"][:3]
    return any(re.sub(r".*\.|\$.*", "", row["class"]) + "." + row["method"] in search["methods"] for row in locations)


def print_locations(searches: list[dict]) -> None:
    print_share("A mutant has a finding", [(search["mutants"][0], bool(search["findings"])) for search in searches])
    for label, is_storage in (("storage", True), ("other", False)):
        found = [search for search in searches if search["findings"] and search["is_storage"] == is_storage]
        located = [(search["mutants"][0], is_located(search)) for search in found]
        print_share(f"A patched method is among the first three locations, {label} mutants", located)


def print_sizes(results: list[dict]) -> None:
    findings = {
        (result["mutants"][0], finding["id"]): finding
        for result in results
        for finding in result.get("known", []) + result["findings"]
        if "step_count" in finding
    }
    small = [(name, finding["step_count"] <= 15 and finding["crash_count"] <= 4) for (name, _), finding in findings.items()]
    print_share("A finding has at most 15 steps and 4 faults", small)
    if times := sorted(finding["shrink_cpu_seconds"] for finding in findings.values()):
        print(f"CPU seconds to shrink and locate a finding: median {times[len(times) // 2]:.1f}, maximum {times[-1]:.1f}")


def print_report(results: list[dict]) -> None:
    built = [result for result in results if "findings" in result]

    def select_results(kind: str) -> list[dict]:
        return [result for result in built if result["kind"] == kind]

    if singles := {single["mutants"][0]: single for single in select_results("single") if single["findings"]}:
        print_singles(singles)
    print_pairs(select_results("pair"), singles)
    if mixes := select_results("mix"):
        print_mixes(mixes, singles)
    print_nights(select_results("night"), select_results("edit"))
    print_locations(select_results("locate"))
    print_sizes(built)
