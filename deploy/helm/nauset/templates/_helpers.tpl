{{- define "nauset.labels" -}}
app.kubernetes.io/name: nauset
app.kubernetes.io/instance: {{ .Release.Name }}
{{- end }}

{{- /* Changes with every input of validator.toml, so that a running pod keeps the file that it was created with. */}}
{{- define "nauset.configMapName" -}}
{{ .Release.Name }}-config-{{ include "nauset.validatorConfig" . | sha256sum | trunc 10 }}
{{- end }}

{{- /* TOML forbids a repeated key, so a setting of extraConfig replaces the chart's. key_uri replaces two files. */}}
{{- define "nauset.validatorConfig" -}}
{{- $settings := dict
  "genesis_file" "genesis.json"
  "validator_key_file" "/etc/nauset/keys/validator.key"
  "beacon_share_file" "/etc/nauset/keys/beacon-share.key"
  "checkpoint_share_file" "/etc/nauset/keys/checkpoint-share.key"
  "tls_identity_file" "/etc/nauset/keys/tls.pem"
  "data_directory" "/var/lib/nauset/data/data"
  "epoch_key_directory" "/var/lib/nauset/epochs/epochs"
}}
{{- if .Values.volumes.archive.size }}
{{- $_ := set $settings "archive_directory" "/var/lib/nauset/archive/archive" }}
{{- end }}
{{- range $name, $port := .Values.ports }}
{{- $_ := set $settings (printf "%s_listen_address" $name) (printf "%s:%d" $.Values.listenHost (int $port)) }}
{{- end }}
{{- if regexMatch `(?m)^\s*key_uri\s*=` .Values.extraConfig }}
{{- $settings = omit $settings "validator_key_file" "tls_identity_file" }}
{{- end -}}
validator_index = {{ int .Values.validatorIndex }}
{{- range $key, $value := $settings }}
{{- if not (regexMatch (printf `(?m)^\s*%s\s*=` $key) $.Values.extraConfig) }}
{{ $key }} = {{ quote $value }}
{{- end }}
{{- end }}
{{ .Values.extraConfig }}
{{- end }}
