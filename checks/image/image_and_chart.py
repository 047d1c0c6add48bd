#!/usr/bin/env python3
"""Builds a release archive's image, installs its chart on a Kubernetes API server on loopback, and runs the four resulting pods'
containers and the gateway unit's command under bubblewrap. No kubelet runs. Needs root, mmdebstrap, umoci,
bubblewrap, helm, kubectl, kube-apiserver and etcd."""

import argparse
import base64
import configparser
import http.server
import json
import os
import re
import shlex
import shutil
import signal
import subprocess
import sys
import threading
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "gateway"))

from deployment import Deployment, Server, is_ready, send_request, wait_until

VALIDATOR_COUNT = 4
API_TOKEN = "test-token"


def run_command(*command: object, input_text: str = "") -> str:
    return subprocess.run(list(map(str, command)), check=True, input=input_text, stdout=subprocess.PIPE, text=True).stdout


def check_condition(condition: object, description: str) -> None:
    if not condition:
        raise SystemExit(f"expected that {description}")


class RefusingHandler(http.server.BaseHTTPRequestHandler):
    """An object store whose only purpose is to show that the image's Java runtime can send the SDK's requests."""

    def do_GET(self) -> None:
        self.send_error(403)

    def log_message(self, *arguments: object, **options: object) -> None:
        pass


class ImageDeployment(Deployment):
    def __init__(self, base_port: int, archive_file: Path):
        super().__init__(base_port)
        self.release_directory = self.directory / "release"
        self.release_directory.mkdir()
        run_command("tar", "-xzf", archive_file, "-C", self.release_directory, "--strip-components=1")
        self.chart_directory = self.release_directory / "deploy/helm/nauset"
        self.kubeconfig_file = self.directory / "kubeconfig"

    def build_image(self) -> None:
        image = run_command(self.release_directory / "deploy/image/build-image", self.directory / "image").split()[-1]
        run_command("umoci", "unpack", "--image", image, self.directory / "bundle")
        self.image_process = json.loads((self.directory / "bundle/config.json").read_text())["process"]

    def format_container_command(self, arguments: list[str], mounts: list[tuple[Path, str, bool]]) -> list[object]:
        """The image's entry point, user and environment. A mount is a directory, its path in the container, and is_read_only."""
        user = self.image_process["user"]
        root_directory = self.directory / "bundle/rootfs"
        command: list[object] = ["bwrap", "--unshare-all", "--share-net", "--die-with-parent", "--cap-drop", "ALL", "--clearenv"]
        command += ["--uid", user["uid"], "--gid", user["gid"], "--ro-bind", root_directory, "/"]
        command += ["--proc", "/proc", "--dev", "/dev", "--tmpfs", "/tmp"]
        for source, path, is_read_only in mounts:
            # A container runtime creates the mount points too.
            (root_directory / path.lstrip("/")).mkdir(parents=True, exist_ok=True)
            command += ["--ro-bind" if is_read_only else "--bind", source, path]
        for variable in [*self.image_process["env"], "NAUSET_JAVA_OPTS=-Xms128m -Xmx512m"]:
            command += ["--setenv", *variable.split("=", 1)]
        return command + self.image_process["args"] + arguments

    def run_in_image(self, *arguments: object, input_text: str = "") -> str:
        self.cluster_directory.mkdir(exist_ok=True)
        command = self.format_container_command(list(map(str, arguments)), [(self.cluster_directory, "/cluster", False)])
        return run_command(*command, input_text=input_text)

    def start_api_server(self) -> None:
        client_port, peer_port, api_port = (self.allocate_port() for _ in range(3))
        client_url, peer_url = f"http://127.0.0.1:{client_port}", f"http://127.0.0.1:{peer_port}"
        # An fsync on a busy disk can exceed the timeout of etcd's requests.
        command: list[object] = ["etcd", "--unsafe-no-fsync", f"--data-dir={self.directory}/etcd"]
        command += [f"--initial-cluster=default={peer_url}"]
        command += [f"--listen-client-urls={client_url}", f"--advertise-client-urls={client_url}"]
        command += [f"--listen-peer-urls={peer_url}", f"--initial-advertise-peer-urls={peer_url}"]
        etcd = self.start_server(client_port, command, signal.SIGKILL)
        wait_until("etcd is ready", lambda: send_request(etcd, "GET", "/health")[0] == 200)

        key, certificate, tokens = (self.directory / name for name in ("server.key", "server.crt", "tokens.csv"))
        command = ["openssl", "req", "-x509", "-newkey", "ec", "-pkeyopt", "ec_paramgen_curve:P-256", "-nodes"]
        run_command(*command, "-subj", "/CN=test", "-addext", "subjectAltName=IP:127.0.0.1", "-keyout", key, "-out", certificate)
        tokens.write_text(f"{API_TOKEN},test,1,system:masters\n")
        command = ["kube-apiserver", f"--etcd-servers={client_url}", "--bind-address=127.0.0.1", "--advertise-address=127.0.0.1"]
        command += [f"--secure-port={api_port}", "--endpoint-reconciler-type=none", f"--token-auth-file={tokens}"]
        command += [f"--tls-cert-file={certificate}", f"--tls-private-key-file={key}", "--service-account-issuer=test"]
        command += [f"--service-account-key-file={certificate}", f"--service-account-signing-key-file={key}"]
        self.start_server(api_port, command, signal.SIGKILL)

        cluster = {"server": f"https://127.0.0.1:{api_port}", "certificate-authority": str(certificate)}
        kubeconfig = {
            "apiVersion": "v1",
            "kind": "Config",
            "clusters": [{"name": "test", "cluster": cluster}],
            "users": [{"name": "test", "user": {"token": API_TOKEN}}],
            "contexts": [{"name": "test", "context": {"cluster": "test", "user": "test"}}],
            "current-context": "test",
        }
        self.kubeconfig_file.touch(0o600)
        self.kubeconfig_file.write_text(json.dumps(kubeconfig))
        os.environ.update(KUBECONFIG=str(self.kubeconfig_file), KUBECACHEDIR=str(self.directory / "kubectl"))
        os.environ.update({f"HELM_{name}_HOME": str(self.directory / "helm") for name in ("CACHE", "CONFIG", "DATA")})
        # It answers before it can allocate a Service's address, and creates the namespace in the background.
        label_arguments = ["label", "--overwrite", "namespace", "default", "pod-security.kubernetes.io/warn=restricted"]
        wait_until("the API server is ready", lambda: try_kubectl("get", "--raw=/readyz") and try_kubectl(*label_arguments))

    def install_member(self, index: int, **further_values: object) -> None:
        name = f"member-{index}"
        keys_directory = self.cluster_directory / f"validators/{index}/keys"
        run_command("kubectl", "create", "secret", "generic", f"{name}-keys", f"--from-file={keys_directory}")
        ports = {kind: self.base_port + 3 * index + offset for offset, kind in enumerate(("peer", "client", "metrics"))}
        values = {"image": "nauset:test", "validatorIndex": index, "genesisConfigMap": "genesis", "keysSecret": f"{name}-keys"}
        values_text = json.dumps(values | {"listenHost": "127.0.0.1", "ports": ports} | further_values)
        for is_maintenance in ("true", "false"):
            options = ["--values", "-", "--set", f"maintenance={is_maintenance}"]
            manifests = run_command("helm", "template", name, self.chart_directory, *options, input_text=values_text)
            if index == 0:
                wait_until_escalation_is_rejected(manifests)
            errors = find_manifest_errors(manifests)
            check_condition(errors is None, f"the API server accepts the manifests with maintenance={is_maintenance}: {errors}")
        run_command("helm", "install", name, self.chart_directory, "--values", "-", input_text=values_text)

    def check_upgrade(self, name: str) -> None:
        """The new settings reach only a new pod, and no eviction creates one."""
        old_name, old_settings = read_validator_config(name)
        settings = 'key_uri = "pkcs11:object=validator"\nbeacon_share_file = "/other"'
        values = {
            "extraConfig": settings,
            "extraVolumes": [{"name": "hsm", "emptyDir": {}}],
            "extraVolumeMounts": [{"name": "hsm", "mountPath": "/opt/hsm"}],
        }
        arguments = ["upgrade", name, self.chart_directory, "--reuse-values", "--values", "-"]
        run_command("helm", *arguments, input_text=json.dumps(values))
        check_condition(read_config_map(old_name) == old_settings, "an upgrade keeps the running pod's validator.toml")
        expected_settings = old_settings | parse_settings(settings)
        del expected_settings["validator_key_file"], expected_settings["tls_identity_file"]
        check_condition(read_validator_config(name)[1] == expected_settings, "extraConfig replaces the chart's settings")
        run_command("helm", "rollback", name)

        budget = read_resource("poddisruptionbudget", name)["spec"]
        pod_selector = read_resource("statefulset", name)["spec"]["selector"]
        check_condition(budget == {"maxUnavailable": 0, "selector": pod_selector}, "the budget forbids the pod's eviction")

    def start_pod(self, index: int) -> Server:
        """Does what a kubelet would with the StatefulSet that the API server has stored."""
        specification = read_resource("statefulset", f"member-{index}")["spec"]
        pod = specification["template"]["spec"]
        (container,) = pod["containers"]
        check_condition(pod["securityContext"]["runAsUser"] == self.image_process["user"]["uid"], "the pod has the image's user")
        pod_directory = self.directory / f"pod-{index}"
        for claim in specification["volumeClaimTemplates"]:
            (pod_directory / claim["metadata"]["name"]).mkdir(parents=True)
        for volume in pod["volumes"]:
            write_volume(volume, pod_directory / volume["name"])
        shutil.move(self.cluster_directory / f"validators/{index}/data", pod_directory / "data")
        mounts = [(pod_directory / mount["name"], mount["mountPath"], "readOnly" in mount) for mount in container["volumeMounts"]]
        if (pod_directory / "archive").exists():
            run_command(*self.format_container_command(["validator", "init-archive", *container["args"][2:]], mounts))
        port_name = container["readinessProbe"]["httpGet"]["port"]
        (probe_port,) = (port["containerPort"] for port in container["ports"] if port["name"] == port_name)
        return self.start_server(probe_port, self.format_container_command(container["args"], mounts), signal.SIGKILL)

    def start_gateway_unit(self) -> Server:
        """Runs the unit's ExecStart with the only directories that the unit gives it."""
        unit = configparser.ConfigParser(interpolation=None, strict=False)
        unit.read(self.release_directory / "deploy/systemd/nauset-gateway.service")
        port = self.allocate_port()
        command_line = unit["Service"]["ExecStart"].replace("$NAUSET_GATEWAY_OPTIONS", f"--listen 127.0.0.1:{port}")
        executable, *arguments = shlex.split(command_line)
        check_condition([executable] == self.image_process["args"], "the unit runs the release's command")
        config_directory = self.directory / "gateway"
        config_directory.mkdir()
        shutil.copy(self.cluster_directory / "gateways/0.key", config_directory)
        shutil.copy(self.cluster_directory / "genesis.json", config_directory)
        config_text = (self.cluster_directory / "gateways/0.toml").read_text()
        (config_directory / "gateway.toml").write_text(config_text.replace("../", ""))
        self.state_directory.mkdir(0o700)
        mounts = [
            (config_directory, "/etc/nauset-gateway", True),
            (self.state_directory, "/var/lib/" + unit["Service"]["StateDirectory"], False),
        ]
        return self.start_server(port, self.format_container_command(arguments, mounts), signal.SIGKILL)


def try_kubectl(*arguments: str) -> bool:
    return subprocess.run(["kubectl", *arguments], capture_output=True).returncode == 0


def find_manifest_errors(manifests: str) -> str | None:
    command = ["kubectl", "apply", "--dry-run=server", "--validate=strict", "--warnings-as-errors", "--filename=-"]
    result = subprocess.run(command, input=manifests, text=True, capture_output=True)
    return result.stderr if result.returncode != 0 else None


def wait_until_escalation_is_rejected(manifests: str) -> None:
    """Admission reads the namespace's label from a cache, so the policy takes effect after a delay."""
    escalating_manifests = manifests.replace("allowPrivilegeEscalation: false", "allowPrivilegeEscalation: true")
    wait_until(
        "the API server rejects privilege escalation",
        lambda: "allowPrivilegeEscalation" in (find_manifest_errors(escalating_manifests) or ""),
    )


def read_resource(kind: str, name: str) -> dict:
    return json.loads(run_command("kubectl", "get", kind, name, "--output=json"))


def parse_settings(text: str) -> dict:
    pairs = [line.split(" = ", 1) for line in text.splitlines() if line]
    check_condition(len(dict(pairs)) == len(pairs), "no setting is repeated")
    return dict(pairs)


def read_config_map(name: str) -> dict:
    return parse_settings(read_resource("configmap", name)["data"]["validator.toml"])


def read_validator_config(release_name: str) -> tuple[str, dict]:
    """Returns the name and the settings of the ConfigMap that a new pod would mount."""
    volume = read_resource("statefulset", release_name)["spec"]["template"]["spec"]["volumes"][0]
    name = volume["projected"]["sources"][0]["configMap"]["name"]
    return name, read_config_map(name)


def write_volume(volume: dict, directory: Path) -> None:
    directory.mkdir()
    for source in volume.get("projected", {}).get("sources", []):
        for name, text in read_resource("configmap", source["configMap"]["name"])["data"].items():
            (directory / name).write_text(text)
    if secret := volume.get("secret"):
        for name, text in read_resource("secret", secret["secretName"])["data"].items():
            (directory / name).write_bytes(base64.b64decode(text))
            (directory / name).chmod(secret["defaultMode"])


def check_sbom(release_directory: Path) -> None:
    for name, library_directory in (("nauset", "lib"), ("nauset-kafka", "kafka/nauset-kafka")):
        sbom = json.loads((release_directory / f"sbom/{name}.cdx.json").read_text())
        listed_names = {f"{item['name']}-{item['version']}" for item in [sbom["metadata"]["component"], *sbom["components"]]}
        for jar_file in (release_directory / library_directory).glob("*.jar"):
            is_listed = re.sub(r"-(linux|osx|windows)-\w+$", "", jar_file.stem) in listed_names
            check_condition(is_listed, f"sbom={name} lists file={jar_file.name}")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("archive_file", type=Path, help="the output of scripts/package")
    parser.add_argument("--base-port", type=int, default=20220, help="the first of 17 free ports")
    arguments = parser.parse_args()
    with ImageDeployment(arguments.base_port, arguments.archive_file) as deployment:
        check_sbom(deployment.release_directory)
        deployment.build_image()
        options = ["--validators", VALIDATOR_COUNT, "--gateways", 1, "--base-port", arguments.base_port]
        deployment.run_in_image("cluster", "init", "--dir", "/cluster", *options)
        credentials_file = deployment.cluster_directory / "validators/0/keys/s3.toml"
        credentials_file.write_text('access_key_id = "test"\nsecret_access_key = "test"\n')
        store = http.server.ThreadingHTTPServer(("127.0.0.1", deployment.allocate_port()), RefusingHandler)
        threading.Thread(target=store.serve_forever, daemon=True).start()

        deployment.start_api_server()
        run_command("kubectl", "create", "configmap", "genesis", f"--from-file={deployment.cluster_directory}/genesis.json")
        settings = f'archive_url = "http://127.0.0.1:{store.server_port}/history"\n'
        settings += 'archive_credentials_file = "/etc/nauset/keys/s3.toml"'
        deployment.install_member(0, volumes={"archive": {"size": "1Ti"}}, extraConfig=settings, env={"NAUSET_LOG_LEVEL": "INFO"})
        for index in range(1, VALIDATOR_COUNT):
            deployment.install_member(index)
        deployment.check_upgrade("member-1")

        validators = [deployment.start_pod(index) for index in range(VALIDATOR_COUNT)]
        gateway = deployment.start_gateway_unit()
        wait_until("all containers are ready", lambda: all(map(is_ready, [*validators, gateway])))
        headers = {"Authorization": "Bearer " + (deployment.state_directory / "token").read_text().strip()}
        status, body = send_request(gateway, "PUT", "/v1/instructions/invoice-1?wait_seconds=60", b"pay 1", headers, 90)
        check_condition(status == 200, f"the payment is final; status={status}, body={body}")
        receipt = json.dumps(json.loads(body)["receipt"]) + "\n"
        print(deployment.run_in_image("receipt", "verify", "--genesis", "/cluster/genesis.json", "-", input_text=receipt), end="")
        wait_until("the object store's response is logged", lambda: "status=403" in validators[0].log_file.read_text())
    print("Four validators of the chart and a gateway ran in the image, and made a payment.")


if __name__ == "__main__":
    main()
