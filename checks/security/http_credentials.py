#!/usr/bin/env python3
"""Checks client certificates, and the replacement of certificates and tokens, on both running HTTP services. Uses 14 ports."""

import argparse
import contextlib
import http.client
import os
import signal
import ssl
import subprocess
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

from deployment import NAUSET, TIMEOUT_SECONDS, Deployment, wait_until

OLD_TOKEN, NEW_TOKEN = "old" * 11, "new" * 11
# A status code for a failed connection.
NO_RESPONSE = 0


def issue_certificate(directory: Path, name: str, issuer: str | None = None, *extensions: str) -> None:
    command = [
        "openssl",
        "req",
        "-x509",
        "-newkey",
        "ec",
        "-pkeyopt",
        "ec_paramgen_curve:P-256",
        "-nodes",
        "-subj",
        f"/CN={name}",
    ]
    command += ["-keyout", f"{name}.key", "-out", f"{name}.pem"]
    if issuer:
        command += ["-CA", f"{issuer}.pem", "-CAkey", f"{issuer}.key", "-addext", "basicConstraints=CA:FALSE"]
    subprocess.run(command + [f"-addext={extension}" for extension in extensions], cwd=directory, check=True, capture_output=True)


def revoke_certificate(directory: Path, name: str, issuer: str) -> None:
    """Writes the issuer's revocation list, revoked.pem."""
    (directory / "index.txt").touch()
    (directory / "ca.conf").write_text("[ca]\ndefault_ca = issuer\n[issuer]\ndatabase = index.txt\ndefault_md = sha256\n")
    command = ["openssl", "ca", "-config", "ca.conf", "-cert", f"{issuer}.pem", "-keyfile", f"{issuer}.key"]
    for options in (["-revoke", f"{name}.pem"], ["-gencrl", "-crldays", "1", "-out", "revoked.pem"]):
        subprocess.run(command + options, cwd=directory, check=True, capture_output=True)


class Service:
    def __init__(self, deployment: Deployment, name: str, config_file: Path, method: str, path: str):
        self.certificate_directory = deployment.directory
        self.directory = deployment.directory / name
        self.method, self.path = method, path
        self.directory.mkdir()
        self.replace_file("token", OLD_TOKEN)
        self.install_files("chain.pem", "old-server.pem")
        self.install_files("key.pem", "old-server.key")
        self.install_files("ca.pem", "old-ca.pem")
        port = deployment.allocate_port()
        command: list[object] = [NAUSET, name, "serve", "--config", config_file, "--state-dir", self.directory]
        command += ["--listen", f"127.0.0.1:{port}", "--tls-client-ca", self.directory / "ca.pem"]
        command += ["--tls-certificate", self.directory / "chain.pem", "--tls-key", self.directory / "key.pem"]
        self.server = deployment.start_server(port, command, signal.SIGKILL)

    def replace_file(self, name: str, text: str, mode: int = 0o600) -> None:
        temporary_file = self.directory / "next"
        temporary_file.write_text(text)
        temporary_file.chmod(mode)
        temporary_file.replace(self.directory / name)

    def install_files(self, name: str, *source_names: str) -> None:
        self.replace_file(name, "".join((self.certificate_directory / source).read_text() for source in source_names))

    def create_connection(self, caller: str | None, server_issuer: str = "old-ca") -> http.client.HTTPSConnection:
        context = ssl.create_default_context(cafile=self.certificate_directory / f"{server_issuer}.pem")
        if caller:
            context.load_cert_chain(self.certificate_directory / f"{caller}.pem", self.certificate_directory / f"{caller}.key")
        return http.client.HTTPSConnection("127.0.0.1", self.server.port, timeout=TIMEOUT_SECONDS, context=context)

    def send_request(self, connection: http.client.HTTPSConnection, token: str, probe_path: str | None = None) -> int:
        method, path = ("GET", probe_path) if probe_path else (self.method, self.path)
        try:
            connection.request(method, path, b"pay" if method == "PUT" else None, {"Authorization": f"Bearer {token}"})
            response = connection.getresponse()
            response.read()
            return response.status
        except (OSError, http.client.HTTPException):
            return NO_RESPONSE

    def fetch_status(self, caller: str | None, token: str, probe_path: str | None = None, server_issuer: str = "old-ca") -> int:
        with contextlib.closing(self.create_connection(caller, server_issuer)) as connection:
            return self.send_request(connection, token, probe_path)

    def wait_for_log(self, text: str) -> None:
        wait_until(f"the log has {text}", lambda: text in self.server.log_file.read_text())


def check_access(service: Service) -> None:
    wait_until("a probe without a certificate succeeds", lambda: service.fetch_status(None, "", "/readyz") == 200)
    wait_until("the caller is served", lambda: service.fetch_status("old-caller", OLD_TOKEN) == 200)
    assert service.fetch_status("old-caller", NEW_TOKEN) == 401
    assert service.fetch_status(None, OLD_TOKEN) == 401
    assert service.fetch_status("new-caller", OLD_TOKEN) == NO_RESPONSE
    assert service.fetch_status("old-server", OLD_TOKEN) == NO_RESPONSE


def check_invalid_replacements(service: Service) -> None:
    service.replace_file("token", "secret but short")
    service.replace_file("ca.pem", "")
    service.install_files("chain.pem", "new-server.pem")
    empty_file_cause = "ca.pem: expected PEM certificates: the file has none"
    for cause in ("token: expected lines of at least 32", empty_file_cause, "key.pem fails a handshake"):
        service.wait_for_log(cause)
    service.replace_file("token", NEW_TOKEN, 0o644)
    service.replace_file("ca.pem", (service.certificate_directory / "new-ca.pem").read_text()[:200])
    service.wait_for_log("chmod 600")
    check_access(service)


def check_revocation(service: Service) -> None:
    with contextlib.closing(service.create_connection("revoked-caller")) as connection:
        assert service.send_request(connection, OLD_TOKEN) == 200
        service.install_files("ca.pem", "revoked.pem", "old-ca.pem")
        wait_until("the revoked certificate is refused", lambda: service.send_request(connection, OLD_TOKEN) == 401)
    issuer, revocations = ((service.certificate_directory / name).read_text() for name in ("old-ca.pem", "revoked.pem"))
    service.replace_file("ca.pem", issuer + revocations[:100])
    service.wait_for_log("a revocation list is incomplete")
    assert service.fetch_status("revoked-caller", OLD_TOKEN) == NO_RESPONSE
    assert service.fetch_status("old-caller", OLD_TOKEN) == 200


def check_rotation(service: Service) -> None:
    service.replace_file("token", f"{OLD_TOKEN}\r\n\r\n{NEW_TOKEN}\r\n")
    service.install_files("ca.pem", "old-ca.pem", "new-ca.pem")
    wait_until("the new credentials work", lambda: service.fetch_status("new-caller", NEW_TOKEN) == 200)
    with contextlib.closing(service.create_connection("old-caller")) as connection:
        assert service.send_request(connection, OLD_TOKEN) == 200
        open_socket = connection.sock
        service.replace_file("token", NEW_TOKEN)
        wait_until("the old token is refused", lambda: service.send_request(connection, OLD_TOKEN) == 401)
        assert service.send_request(connection, NEW_TOKEN) == 200
        service.install_files("ca.pem", "new-ca.pem")
        wait_until("the old issuer is refused", lambda: service.send_request(connection, NEW_TOKEN) == 401)
        assert connection.sock is open_socket

    service.install_files("key.pem", "new-server.key")
    wait_until("the new certificate is served", lambda: service.fetch_status("new-caller", NEW_TOKEN, None, "new-ca") == 200)
    assert service.fetch_status("old-caller", NEW_TOKEN, None, "new-ca") == NO_RESPONSE
    assert service.fetch_status(None, NEW_TOKEN, None, "new-ca") == 401
    log = service.server.log_file.read_text()
    assert not any(secret in log for secret in (OLD_TOKEN, NEW_TOKEN, "secret but short")), log


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--base-port", type=int, default=20040)
    os.environ["NAUSET_AOT_CACHE_DIR"] = ""
    with Deployment(parser.parse_args().base_port) as deployment:
        directory = deployment.directory
        for age in ("old", "new"):
            issue_certificate(directory, f"{age}-ca", None, "keyUsage=keyCertSign")
            issue_certificate(
                directory, f"{age}-server", f"{age}-ca", "subjectAltName=IP:127.0.0.1", "extendedKeyUsage=serverAuth"
            )
            issue_certificate(directory, f"{age}-caller", f"{age}-ca", "extendedKeyUsage=clientAuth")
        issue_certificate(directory, "revoked-caller", "old-ca", "extendedKeyUsage=clientAuth")
        revoke_certificate(directory, "revoked-caller", "old-ca")
        deployment.start_cluster()
        services = [
            Service(deployment, "gateway", deployment.cluster_directory / "gateways/0.toml", "PUT", "/v1/instructions/payment"),
            Service(deployment, "reader", deployment.cluster_directory / "reader.toml", "GET", "/v1/entries?from_position=0"),
        ]
        for service in services:
            check_access(service)
            check_revocation(service)
            check_invalid_replacements(service)
            check_rotation(service)
        print(f"service_count={len(services)}")


if __name__ == "__main__":
    main()
