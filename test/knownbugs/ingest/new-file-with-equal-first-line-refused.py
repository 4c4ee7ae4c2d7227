"""A new file starts with the dated first line of its predecessor, and its new events follow a fragment or lack the last line end.

CONTROL=1 gives the new files another first line.
"""
import json
from pathlib import Path

from cluster import IS_CONTROL, Cluster, log_values, run_case


def build_events(indexes: range, separator: str = "\n") -> str:
    return separator.join(json.dumps({"time": f"2027-01-09T10:{index // 60:02}:{index % 60:02}Z", "id": index}) for index in indexes) + "\n"


def check_new_files() -> tuple[bool, str]:
    banner = '{"time":"2026-12-01T08:15:42Z","build":"1.2"}\n'
    new_banner = banner.replace("1.2", "1.3") if IS_CONTROL else banner
    cases = {
        "unterminated": ("2027-01-09T11:00:01Z ERROR the job failed", 1),
        "fragment": ('{"time":"2027-01-09T11:00:01Z","a":\n' + build_events(range(300, 301)), 2),
        "batch": ('{"batch":[\n' + build_events(range(300, 400), ",\n"), 101),
    }
    with Cluster() as cluster:
        cluster.start_nodes()
        failures = []
        for name, (text, event_count) in cases.items():
            api_key, path = cluster.create_tenant(name), Path(cluster.directory, name + ".log")
            arguments = [*cluster.build_ingest_arguments(api_key), str(path)]
            path.write_text(banner + build_events(range(300)))
            cluster.require_command(*arguments)
            path.rename(path.with_suffix(".1"))
            path.write_text(new_banner + text)
            for flags in ([], ["--assume-complete"], ["--assume-complete", "--resume"]):
                status, output = cluster.run_command(*arguments, *flags)
                log_values(name, flags, status, output[-230:].strip())
            if (row_count := cluster.count_stored_rows(api_key)) != 302 + event_count:
                failures.append(f"{name}: {302 + event_count} events have {row_count} rows")
        return bool(failures), "; ".join(failures)


run_case(check_new_files)
