"""A remote history is excused only by the faults that the tester declares."""

import math
from contextlib import closing

import check
import pytest
import record_remote
from declared_faults import read_fault_events
from history import Finding, HistoryWriter, read_history
from recorder import Endpoints
from request_checks import get_faulty_nodes


def write_faults(directory, *faults):
    path = directory / "faults.toml"
    template = "[[fault]]\nunix_s = {}\naction = '{}'\nnodes = {}\n"
    path.write_text("".join(template.format(*fault) for fault in faults))
    return path


def test_records_no_fault_from_a_status(tmp_path, monkeypatch):
    with closing(HistoryWriter(tmp_path)) as writer:
        endpoints = Endpoints("", writer)
        statuses = iter([{}, {"is_ready": True, "recovery": {"uptime_ms": 1000}}])
        monkeypatch.setattr(endpoints, "get_status", lambda _: next(statuses))
        for expected in ({1}, set()):
            record_remote.update_routing(endpoints, 1)
            assert endpoints.faulty_node_ids == expected
    assert [event["kind"] for event in read_history(tmp_path).events] == ["ready"]


def test_ends_each_outage_after_its_grace_period(tmp_path):
    path = write_faults(
        tmp_path,
        (20, "resume", [1]),
        (10, "pause", [1, 2]),
        (30, "power_loss", [3]),
        (40, "restart", [3]),
        (50, "replace", [4]),
    )
    events = list(read_fault_events(path, max_recovery_s=7, ready_events=[]))
    outages = [(*e["node_ids"], e["start"], e["end"]) for e in events if e["kind"] == "fault"]
    assert outages == [(1, 10, 21), (2, 10, math.inf), (3, 30, 43), (3, 40, 43), (4, 50, 57)]
    assert [e["node_ids"] for e in events if e["kind"] == "disk_fault"] == [[4], [4]]
    with pytest.raises(ValueError, match="drain"):
        list(
            read_fault_events(
                write_faults(tmp_path, (1, "drain", [1])), max_recovery_s=7, ready_events=[]
            )
        )


@pytest.mark.parametrize(
    ("node_id", "process_start", "ready_time", "expected_end"),
    [(4, 51, 52, 55), (4, 51, 200, 110), (4, 10, 50.1, 110), (3, 51, 52, 110)],
)
def test_readiness_of_the_new_process_only_shortens_an_outage(
    tmp_path, node_id, process_start, ready_time, expected_end
):
    path = write_faults(tmp_path, (50, "replace", [4]))
    ready_event = {"node_id": node_id, "process_start": process_start, "end": ready_time}
    outage = next(read_fault_events(path, max_recovery_s=60, ready_events=[ready_event]))
    assert outage["end"] == expected_end


@pytest.mark.parametrize(("node_id", "has_failed"), [(1, False), (2, True)])
def test_excuses_only_a_declared_node(tmp_path, monkeypatch, node_id, has_failed):
    def check_outage(history):
        faulty_node_ids = get_faulty_nodes(history.get_events("fault"), {"start": 11, "end": 12})
        yield Finding(1 in faulty_node_ids, faulty_node_ids)

    path = write_faults(tmp_path, (10, "kill", [node_id]))
    monkeypatch.setattr(check, "CHECKS", {"check_outage": check_outage})
    monkeypatch.setattr("sys.argv", ["check.py", str(tmp_path), "--faults", str(path)])
    with pytest.raises(SystemExit) as exit_info:
        check.main()
    assert exit_info.value.code == has_failed
