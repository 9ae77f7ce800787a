"""Runs Patroni without the decisions that it would base on etcd alone. election.sh makes them from the members' logs."""
import logging
import os
import shutil
import subprocess
import sys
from pathlib import Path
from typing import Any, Callable

from patroni.__main__ import main
from patroni.dcs.etcd import Etcd, EtcdClient
from patroni.dcs.etcd3 import Etcd3, Etcd3Client
from patroni.ha import Ha
from patroni.log import PatroniLogger
from patroni.postgresql import Postgresql
from patroni.postgresql.cancellable import CancellableSubprocess
from patroni.postgresql.config import ConfigHandler
from patroni.postgresql.rewind import Rewind

CONFIG_DIRECTORY = Path(__file__).parent
DATA_DIRECTORY = CONFIG_DIRECTORY.parent / "postgres"
PROMOTION_MARKER = DATA_DIRECTORY / "crashpoint.promoting"
Method = Callable[..., Any]


def wrap_method(owner: type, name: str, wrapper: Method) -> None:
    """Replaces owner.name by wrapper, whose first argument is the replaced method."""
    if not hasattr(owner, name):
        sys.exit(f"this Patroni version is not supported: it has no {owner.__name__}.{name}")
    method = getattr(owner, name)
    setattr(owner, name, lambda *arguments, **options: wrapper(method, *arguments, **options))


def run_check(script_name: str) -> bool:
    return subprocess.call(["bash", CONFIG_DIRECTORY / script_name, CONFIG_DIRECTORY]) == 0


def return_false(*arguments: Any, **options: Any) -> bool:
    return False


def call_without_fallback(call_rpc: Method, client: Etcd3Client, path: str, fields: dict[str, Any],
                          *arguments: Any, **options: Any) -> Any:
    """From 3.0.3, the failure branch of the transaction that renews the leader key creates an expired one again."""
    fields.pop("failure", None)
    return call_rpc(client, path, fields, *arguments, **options)


def read_from_quorum(read: Method, client: EtcdClient, key: str, **options: Any) -> Any:
    """A standby that read a stale leader key would rewind its log to that of a deposed primary."""
    return read(client, key, **(options if options.get("wait") else options | {"quorum": True}))


def bootstrap_only_empty_store(bootstrap: Method, ha: Ha) -> Any:
    """Patroni would create a new database whenever this member and etcd are both empty."""
    if ha.cluster.is_unlocked() and not run_check("check-bootstrap"):
        return "waiting for a primary to clone, or for all members to report an empty disk"
    return bootstrap(ha)


def promote_with_marker(promote: Method, server: Postgresql, *arguments: Any, **options: Any) -> Any:
    """The marker keeps this member out of other elections, however long Patroni pauses after check-promotion."""
    PROMOTION_MARKER.touch()
    try:
        return promote(server, *arguments, **options)
    finally:
        if server.role in ("promoted", "master", "primary"):
            (DATA_DIRECTORY / "crashpoint.suspect").unlink(missing_ok=True)
        else:
            PROMOTION_MARKER.unlink(missing_ok=True)


def rewind_only_replicated_log(execute: Method, *arguments: Any) -> Any:
    return run_check("check-rewind") and execute(*arguments)


def rewind_with_marker(pg_rewind: Method, *arguments: Any) -> bool:
    """pg_rewind truncates files before it fetches them. The marker lets check-data-directory detect an interruption."""
    check_command = ["bash", str(CONFIG_DIRECTORY / "check-data-directory"), str(DATA_DIRECTORY)]
    subprocess.check_call([*check_command, "--before-rewind"])
    if pg_rewind(*arguments):
        DATA_DIRECTORY.with_suffix(".rewinding").unlink()
        return True
    if subprocess.call(check_command) != 0:
        # run-patroni replaces a damaged directory at its next start. sys.exit would end only this thread.
        os._exit(1)
    return False


def is_rewind_incomplete() -> bool:
    """check-data-directory writes crashpoint.rewound before the server removes backup_label."""
    try:
        return b"BACKUP METHOD: pg_rewind" in (DATA_DIRECTORY / "backup_label").read_bytes()
    except FileNotFoundError:
        return (DATA_DIRECTORY / "crashpoint.rewound").exists()


def rename_rewound_standby(get_parameters: Method, *arguments: Any) -> Any:
    """run-patroni may discard a member until its rewind is complete. Under this name, it acknowledges no commit."""
    parameters = get_parameters(*arguments)
    if parameters and is_rewind_incomplete():
        parameters["application_name"] = "rewound_" + parameters["application_name"]
    return parameters


def add_keepalives(format_dsn: Method, *arguments: Any, **options: Any) -> str:
    """pg_rewind and pg_basebackup have no timeout, so they would wait two hours for a source that has lost power."""
    return f"{format_dsn(*arguments, **options)} keepalives_idle=10 keepalives_interval=10 keepalives_count=5"


def remove_control_file_first(remove_data_directory: Method, server: Postgresql) -> None:
    """Without its control file, check-data-directory rejects whatever an interrupted removal leaves."""
    control_file = Path(server.data_dir, "global", "pg_control")
    if control_file.exists():
        control_file.unlink()
        subprocess.check_call(["sync", control_file.parent])
    remove_data_directory(server)


def set_parent_death_signal(call: Method, executor: CancellableSubprocess, command: list[str],
                            *arguments: Any, **options: Any) -> Any:
    """pg_rewind and pg_basebackup open files by path, so one that outlived Patroni would write into the next clone."""
    if Path(command[0]).name in ("pg_rewind", "pg_basebackup"):
        command = ["setpriv", "--pdeathsig=KILL", *command]
    return call(executor, command, *arguments, **options)


def clone_atomically(call: Method, executor: CancellableSubprocess, command: list[str], *arguments: Any, **options: Any) -> Any:
    """The control file of a clone can be durable before its tables and its log. Only the exit status proves it complete."""
    if Path(command[0]).name != "pg_basebackup":
        return call(executor, command, *arguments, **options)
    clone_directory = DATA_DIRECTORY.with_suffix(".new")
    shutil.rmtree(clone_directory, ignore_errors=True)
    # The last --pgdata applies.
    status = call(executor, [*command, f"--pgdata={clone_directory}"], *arguments, **options)
    if status == 0:
        clone_directory.rename(DATA_DIRECTORY)
        subprocess.check_call(["sync", DATA_DIRECTORY.parent])
    return status


def stop_logger(shutdown: Method, logger: PatroniLogger) -> None:
    """SIGTERM raises SystemExit anywhere. In Condition.notify, that leaves a stale waiter, which takes the next notification.

    Without this record, the lost notification would be the one that ends the thread that shutdown joins.
    """
    logging.info("Patroni is exiting")
    shutdown(logger)


if __name__ == "__main__":
    # Only monitor-member creates the leader key, so a primary whose key has expired becomes a standby.
    wrap_method(Etcd, "_do_attempt_to_acquire_leader", return_false)
    wrap_method(Etcd3, "_do_attempt_to_acquire_leader", return_false)
    wrap_method(Etcd3Client, "call_rpc", call_without_fallback)
    wrap_method(EtcdClient, "read", read_from_quorum)
    # postgres-wrapper names the synchronous standbys, whatever Patroni's stored configuration says.
    wrap_method(Ha, "is_synchronous_mode", return_false)
    wrap_method(Ha, "bootstrap", bootstrap_only_empty_store)
    wrap_method(Postgresql, "promote", promote_with_marker)
    wrap_method(Rewind, "execute", rewind_only_replicated_log)
    wrap_method(Rewind, "pg_rewind", rewind_with_marker)
    wrap_method(ConfigHandler, "primary_conninfo_params", rename_rewound_standby)
    wrap_method(ConfigHandler, "format_dsn", add_keepalives)
    wrap_method(Postgresql, "remove_data_directory", remove_control_file_first)
    # The later wrapper runs first, so clone_atomically sees the original command.
    wrap_method(CancellableSubprocess, "call", set_parent_death_signal)
    wrap_method(CancellableSubprocess, "call", clone_atomically)
    wrap_method(PatroniLogger, "shutdown", stop_logger)
    PROMOTION_MARKER.unlink(missing_ok=True)
    main()
