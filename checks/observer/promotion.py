#!/usr/bin/env python3
"""Under load, member 0 loses its first site, promotes its standby, and later returns to the first site. Nothing may fork."""

import argparse
import signal
import time

from observer_deployment import (
    ObserverDeployment,
    Server,
    append_settings,
    check_condition,
    expect_failure,
    is_ready,
    read_metric,
    run_nauset,
    send_request,
    wait_until,
)

# More than the longest wait of a recovery, so that the returning site has had its chance to sign.
COEXISTENCE_SECONDS = 12


def wait_for_progress(node: Server, metric_name: str, increase: int) -> None:
    wait_until(f"port={node.port} reports {metric_name}", lambda: read_metric(node, metric_name) >= 0)
    target = read_metric(node, metric_name) + increase
    wait_until(f"{metric_name} reaches {target} at port={node.port}", lambda: read_metric(node, metric_name) >= target)


def promote_standby(deployment: ObserverDeployment, standby: Server) -> float:
    """Returns the seconds from the start of the command until the validator has signed."""
    wait_until("the standby has noticed the loss", lambda: send_request(standby, "GET", "/promotionz")[0] == 200)
    start_seconds = time.monotonic()
    run_nauset("observer", "promote", "--config", deployment.get_observer_file(0), "--timeout-seconds", 120)
    elapsed_seconds = time.monotonic() - start_seconds
    check_condition(read_metric(standby, "last_signed_round") > 0, "the promoted validator has signed")
    return elapsed_seconds


def run_scenario(deployment: ObserverDeployment, rate_per_second: int) -> float:
    config_file = deployment.get_observer_file(0)
    first_site, *others = deployment.start_validators()
    standby = deployment.start_observer(0)
    with deployment.apply_load(rate_per_second, [0, 1]):
        wait_for_progress(standby, "next_position", 5 * rate_per_second)
        wait_until("the standby keeps up", lambda: is_ready(standby))
        # The running observer has not read this setting.
        for name in ("observer.toml", "validator.toml"):
            append_settings(deployment.get_observer_file(0, name), "retention_bytes = 100_000_000_000")
        run_nauset("observer", "check-standby", "--config", config_file)
        expect_failure("validatorIndex=0 is running", "observer", "promote", "--config", config_file)

        print("the first site freezes with open sockets", flush=True)
        first_site.process.send_signal(signal.SIGSTOP)
        promotion_seconds = promote_standby(deployment, standby)
        print(f"promotion_seconds={promotion_seconds:.1f}", flush=True)
        run_nauset("observer", "promote", "--config", config_file)
        deployment.check_same_entries(0, int(read_metric(standby, "next_position")), 100)

        role_file = deployment.get_observer_file(0, "state/role")
        role_file.unlink()
        wait_until("the validator restores its role", role_file.exists)

        print("the first site resumes", flush=True)
        first_site.process.send_signal(signal.SIGCONT)
        time.sleep(COEXISTENCE_SECONDS)
        print(f"first_site_is_ready={is_ready(first_site)} standby_is_ready={is_ready(standby)}", flush=True)

        print("both sites restart at once", flush=True)
        for site in (first_site, standby):
            site.kill_process()
            site.start_process()
        time.sleep(COEXISTENCE_SECONDS)
        wait_until("one site signs", lambda: is_ready(first_site) or is_ready(standby))

        print("the standby is demoted, and a quorum needs the first site", flush=True)
        run_nauset("observer", "demote", "--config", config_file, "--timeout-seconds", 120)
        wait_until("the first site signs", lambda: is_ready(first_site))
        for validator in (first_site, *others):
            check_condition(read_metric(validator, "muted_validators") == 0, f"port={validator.port} knows of no fork")
        others[-1].kill_process()
        wait_for_progress(standby, "next_position", rate_per_second)
        check_condition(read_metric(standby, 'role{role="observer"}') == 1, "the standby is an observer again")
    wait_until("the observer has every payment", lambda: read_metric(standby, "next_position") >= deployment.submitted_count)
    wait_until("the observer has every block", lambda: read_metric(standby, "missing_block_height") == 0)
    check_condition(read_metric(standby, "next_position") == deployment.submitted_count, "each payment has one entry")
    directories = [deployment.get_observer_file(0, "data"), deployment.cluster_directory / "validators/1/data"]
    options = [option for directory in directories for option in ("--data-dir", directory)]
    run_nauset("audit", "compare", "--genesis", deployment.cluster_directory / "genesis.json", *options)

    print("the first site keeps running, but cannot sign", flush=True)
    others[-1].start_process()
    wait_until("the stopped validator signs", lambda: is_ready(others[-1]))
    first_site.kill_process()
    append_settings(deployment.cluster_directory / "validators/0/validator.toml", f"min_free_disk_bytes = {1 << 50}")
    first_site.start_process()
    wait_until("the first site is silent", lambda: read_metric(first_site, "signing_stopped") == 1)
    run_nauset("observer", "promote", "--force", "--config", config_file, "--timeout-seconds", 120)
    return promotion_seconds


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=7100, help="the first of 15 ports")
    parser.add_argument("--rate", type=int, default=2000, help="payments per second")
    parser.add_argument("--max-promotion-seconds", type=float, default=float("inf"), help="15 on idle cores")
    parser.add_argument("--save-cpu", action="store_true", help="slow rounds and no optimizing compiler, for a busy machine")
    arguments = parser.parse_args()
    with ObserverDeployment(arguments.base_port, observer_count=1, saves_cpu=arguments.save_cpu) as deployment:
        promotion_seconds = run_scenario(deployment, arguments.rate)
        check_condition(promotion_seconds <= arguments.max_promotion_seconds, "the standby signs in time")
    print("passed")


if __name__ == "__main__":
    main()
