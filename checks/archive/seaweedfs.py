"""The command line of a SeaweedFS server on loopback, and its bucket. Needs weed and curl."""

import json
import subprocess
from collections.abc import Callable
from pathlib import Path

ACCESS_KEY_ID = "test"
SECRET_ACCESS_KEY = "test-secret"


def prepare_server(directory: Path, allocate_port: Callable[[], int]) -> tuple[list[str], int]:
    """Creates the directory. Returns the command, and the one of its eight ports that serves S3."""
    directory.mkdir()
    credentials = [{"accessKey": ACCESS_KEY_ID, "secretKey": SECRET_ACCESS_KEY}]
    identity = {"name": "test", "credentials": credentials, "actions": ["Admin", "Read", "Write", "List"]}
    (directory / "s3.json").write_text(json.dumps({"identities": [identity]}))
    services = ("master", "volume", "filer", "s3")
    ports = {f"{service}.{kind}": allocate_port() for service in services for kind in ("port", "port.grpc")}
    command = ["weed", "server", f"-dir={directory}", "-ip=127.0.0.1", "-ip.bind=127.0.0.1"]
    command += ["-master.telemetry=false", "-master.volumeSizeLimitMB=1024", "-volume.max=32", "-volume.minFreeSpace=0"]
    command += ["-s3", "-s3.port.iceberg=0", f"-s3.config={directory}/s3.json"]
    command += [f"-filer.localSocket={directory}/filer.sock", f"-s3.localSocket={directory}/s3.sock"]
    command += [f"-{name}={port}" for name, port in ports.items()]
    return command, ports["s3.port"]


def try_create_bucket(bucket_url: str) -> bool:
    command = ["curl", "--silent", "--fail", "--noproxy", "*", "--aws-sigv4", "aws:amz:us-east-1:s3", "--request", "PUT"]
    command += ["--user", f"{ACCESS_KEY_ID}:{SECRET_ACCESS_KEY}", bucket_url]
    return subprocess.run(command, capture_output=True).returncode == 0


def write_credentials(file: Path, secret_access_key: str = SECRET_ACCESS_KEY) -> None:
    temporary_file = file.with_suffix(".tmp")
    temporary_file.touch(0o600)
    temporary_file.write_text(f'access_key_id = "{ACCESS_KEY_ID}"\nsecret_access_key = "{secret_access_key}"\n')
    temporary_file.replace(file)
