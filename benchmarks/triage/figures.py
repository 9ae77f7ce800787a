"""Prints the figures of the pairs that `run` has measured."""


def collect_values(campaign: dict, key: str) -> set[str]:
    return {finding[key] for finding in campaign["findings"]}


def print_share(label: str, outcomes: list[tuple[str, bool]]) -> None:
    misses = [name for name, succeeded in outcomes if not succeeded]
    print(f"{label}: {len(outcomes) - len(misses)} of {len(outcomes)}")
    for name in misses:
        print(f"  not: {name}")


def describe_pair(pair: dict) -> str:
    statuses = ", ".join(f"{name} {pair[name]['status']}" for name in ("first", "edited", "both", "second"))
    return f"{' + '.join(pair['names'])} (exit statuses: {statuses})"


def collect_own_groups(pair: dict, own: str, other: str) -> set[str]:
    """Returns the groups in the build with both mutants that have a finding which only the mutant `own` gives."""
    own_ids = collect_values(pair[own], "id") - collect_values(pair[other], "id")
    return {finding["group"] for finding in pair["both"]["findings"] if finding["id"] in own_ids}


def print_pairs(pairs: list[dict]) -> None:
    print_share("With a legal edit, the status is 4", [(describe_pair(pair), pair["edited"]["status"] == 4) for pair in pairs])
    print_share("With the second mutant, it is 1", [(describe_pair(pair), pair["both"]["status"] == 1) for pair in pairs])
    separated = []
    for pair in pairs:
        first_groups, second_groups = collect_own_groups(pair, "first", "second"), collect_own_groups(pair, "second", "first")
        shared_ids = set.intersection(*(collect_values(pair[name], "id") for name in ("first", "second", "both")))
        if shared_ids or (first_groups and second_groups):
            separated.append((describe_pair(pair), not shared_ids and first_groups.isdisjoint(second_groups)))
    print_share("Where both bugs show, they share no group", separated)


def is_located(campaign: dict) -> bool:
    finding = max(campaign["findings"], key=lambda candidate: candidate["run_count"])
    locations = finding["suspected_locations"][:3]
    methods = [f"{location['class'].split('.')[-1].split('$')[0]}.{location['method']}" for location in locations]
    return not set(methods).isdisjoint(campaign["methods"])


def print_singles(label: str, singles: list[tuple[str, dict]]) -> None:
    found = [(name, campaign) for name, campaign in singles if campaign["findings"]]
    findings = [finding for _, campaign in found for finding in campaign["findings"]]
    group_count = sum(len(collect_values(campaign, "group")) for _, campaign in found)
    print(f"{label} mutants: {len(found)} of {len(singles)} are found, as {len(findings)} findings in {group_count} groups")
    located_count = sum(is_located(campaign) for _, campaign in found)
    small_count = sum(finding["step_count"] <= 15 and finding["crash_count"] <= 4 for finding in findings)
    print(f"  a patched method is among the first three locations of the most frequent finding: {located_count}")
    print(f"  findings with at most 15 steps and 4 faults: {small_count}")


def print_report(pairs: list[dict]) -> None:
    print_pairs(pairs)
    print_singles("First", [(pair["names"][0], pair["first"]) for pair in pairs])
    print_singles("Second", [(pair["names"][1], pair["second"]) for pair in pairs])
