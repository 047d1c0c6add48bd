apiVersion: v1
kind: ConfigMap
metadata:
  name: {{ .Release.Name }}-config
  labels: {{- include "nauset.labels" . | nindent 4 }}
data:
  # Each directory lies below its mount point, so that the validator owns it.
  validator.toml: |
    genesis_file = "genesis.json"
    validator_index = {{ int .Values.validatorIndex }}
    validator_key_file = "/etc/nauset/keys/validator.key"
    beacon_share_file = "/etc/nauset/keys/beacon-share.key"
    checkpoint_share_file = "/etc/nauset/keys/checkpoint-share.key"
    tls_identity_file = "/etc/nauset/keys/tls.pem"
    data_directory = "/var/lib/nauset/data/data"
    epoch_key_directory = "/var/lib/nauset/epochs/epochs"
    {{- if .Values.volumes.archive.size }}
    archive_directory = "/var/lib/nauset/archive/archive"
    {{- end }}
    peer_listen_address = "{{ .Values.listenHost }}:{{ .Values.ports.peer }}"
    client_listen_address = "{{ .Values.listenHost }}:{{ .Values.ports.client }}"
    metrics_listen_address = "{{ .Values.listenHost }}:{{ .Values.ports.metrics }}"
    {{- .Values.extraConfig | nindent 4 }}
